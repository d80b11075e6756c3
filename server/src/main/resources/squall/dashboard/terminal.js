// biome-ignore-all lint/suspicious/noControlCharactersInRegex: they are what this file removes

/** Moves to the start of the line, or clears all of it. */
const RESTART = /\x1b\[(?:[01]?G|2K)/g;

/** Colours and moves; titles and links; and the short ones, such as a choice of characters. */
const SEQUENCE = /\x1b(?:\[[0-?]*[ -/]*[@-~]|[\]PX^_][^\x07\x1b\n]*(?:\x07|\x1b\\)?|[ -/]*[0-~])/g;

const CONTROL = /[\x00-\x07\x0b\x0c\x0e-\x1f\x7f-\x9f]/g;

/** The text that a terminal would be left showing. @param {string} output */
export const plain = (output) =>
  output
    .replace(RESTART, "\r")
    .replace(SEQUENCE, "")
    .replace(CONTROL, "")
    .split("\n")
    .map((line) => withoutErased(line.split("\r").findLast(Boolean) ?? ""))
    .join("\n");

/** A backspace erases the character before it. @param {string} line */
function withoutErased(line) {
  const kept = [];
  for (const character of line) {
    if (character === "\b") {
      kept.pop();
    } else {
      kept.push(character);
    }
  }
  return kept.join("");
}
