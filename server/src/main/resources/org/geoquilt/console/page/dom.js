// Building blocks of the page. Text only ever becomes text nodes: no module parses HTML.

export const byId = (id) => document.getElementById(id);

export function element(tag, properties = {}, ...children) {
  const { style, ...others } = properties;
  const node = Object.assign(document.createElement(tag), others);
  Object.assign(node.style, style);
  node.append(...children);
  return node;
}

/** Makes the buttons in a group exclusive. Returns a function that presses one by its value. */
export function choice(group, whenChosen) {
  const choose = (value) => {
    for (const button of group.querySelectorAll("button")) {
      button.ariaPressed = button.value === value;
    }
    whenChosen(value);
  };
  group.addEventListener("click", ({ target }) => target.matches("button") && choose(target.value));
  return choose;
}

export const cell = (className, ...children) => element("td", { className }, ...children);

export const swatch = (background) => element("span", { className: "swatch", style: { background } });

export const bar = (share, background) =>
  cell("bar", element("div", { style: { width: `${100 * (share || 0)}%`, background } }));

export const empty = (text) => element("p", { className: "empty" }, text);

/** A row of cells, which acts like a button if there is something to do. */
export function row(cells, action) {
  const onkeydown = ({ key }) => {
    if (key === "Enter") action();
  };
  return element("tr", action ? { tabIndex: 0, onclick: action, onkeydown } : {}, ...cells);
}

/** Each heading is aligned as the cell below it. */
export function table(headings, rows) {
  if (rows.length === 0) return empty("None.");
  const head = headings.map((text, at) =>
    element("th", { className: rows[0].cells[at].className }, text));
  return element("table", {}, element("thead", {}, row(head)), element("tbody", {}, ...rows));
}

/** Large numbers with their captions. */
export const figures = (captioned) =>
  Object.entries(captioned).map(([caption, value]) =>
    element("p", {}, element("b", {}, value), element("small", {}, caption)));
