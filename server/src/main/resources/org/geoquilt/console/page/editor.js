// The SQL editor. It lives in a shadow root, where CodeMirror adds its styles without inline CSS.
import { byId, element } from "./dom.js";
import * as mirror from "./lib/codemirror.js";
// The login must come first, since it clears another user's draft.
import "./login.js";

const DRAFT = "geoquilt.draft";

// PostgreSQL's own dialect colours hundreds of words that are usually names, such as "state".
const KEYWORDS = `add all alter and any as asc begin between by call case column commit create cross delete desc
  distinct drop else end except exists explain false filter from full group having ilike in inner insert
  intersect into is join lateral left like limit not null offset on or order over partition recursive right
  rollback select set show table then true truncate union update using values view when where with`;
const TYPES = "bigint boolean date geography geometry int integer interval numeric text timestamp timestamptz";
const FUNCTIONS = `Area AsGeoJSON AsText Buffer Centroid Collect Contains ConvexHull CoveredBy Covers Crosses
  Difference Distance Dump DWithin Equals Extent GeomFromText HexagonGrid Intersection Intersects Length
  MakeEnvelope MakePoint MakeValid Overlaps SetSRID Simplify Touches Transform Union Within X Y`
  .split(/\s+/).map((name) => `ST_${name}`);

const dialect = mirror.SQLDialect.define({
  ...mirror.PostgreSQL.spec,
  keywords: KEYWORDS.replaceAll(/\s+/g, " "),
  types: `${TYPES} ${FUNCTIONS.join(" ").toLowerCase()}`,
});
const spelled = (label, type) =>
  ({ label: FUNCTIONS.find((name) => name.toLowerCase() === label.toLowerCase()) ?? label, type });
const language = (schema) => mirror.sql({ dialect, schema, upperCaseKeywords: true, keywordCompletion: spelled });

const names = new mirror.Compartment();
const root = byId("editor").attachShadow({ mode: "open" });
root.append(element("link", { rel: "stylesheet", href: "editor.css" }));

const view = new mirror.EditorView({
  parent: root,
  doc: sessionStorage.getItem(DRAFT) ?? "",
  extensions: [
    // The page runs the query on this key, which must not also add a line.
    mirror.Prec.high(mirror.keymap.of([{ key: "Mod-Enter", run: () => true }])),
    mirror.minimalSetup,
    mirror.lineNumbers(),
    mirror.bracketMatching(),
    mirror.autocompletion({ activateOnTyping: false }),
    mirror.syntaxHighlighting(mirror.classHighlighter),
    names.of(language({})),
    mirror.EditorView.lineWrapping,
    mirror.EditorView.darkTheme.of(true),
    mirror.EditorView.contentAttributes.of({ "aria-label": "SQL" }),
    mirror.EditorView.updateListener.of(({ docChanged, state }) => {
      if (docChanged) sessionStorage.setItem(DRAFT, state.doc.toString());
    }),
  ],
});

/** The selection, or else everything. */
export function text() {
  const { from, to } = view.state.selection.main;
  return view.state.sliceDoc(from, to) || view.state.doc.toString();
}

/** It can be undone. */
export const replace = (insert) => view.dispatch({ changes: { from: 0, to: view.state.doc.length, insert } });

export function completeFrom(tables) {
  const schema = tables.map(({ name, columns }) => [name, columns.map((column) => column.name)]);
  view.dispatch({ effects: names.reconfigure(language(Object.fromEntries(schema))) });
}
