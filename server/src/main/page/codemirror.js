// What the page uses of CodeMirror. All but lang-sql come with the package "codemirror".
export { autocompletion } from "@codemirror/autocomplete";
export { PostgreSQL, SQLDialect, sql } from "@codemirror/lang-sql";
export { bracketMatching, syntaxHighlighting } from "@codemirror/language";
export { Compartment, Prec } from "@codemirror/state";
export { keymap, lineNumbers } from "@codemirror/view";
export { classHighlighter } from "@lezer/highlight";
export { EditorView, minimalSetup } from "codemirror";
