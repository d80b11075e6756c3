// biome-ignore-all lint/suspicious/noControlCharactersInRegex: they are what this file removes

const TO_START = /\x1b\[[01]?G/g;

/** Clears the rest of the line, or all of it. */
const CLEAR = /(\x1b\[[02]?K)/;

/** Colours and moves; titles and links; and the short ones, such as a choice of characters. */
const SEQUENCE = /\x1b(?:\[[0-?]*[ -/]*[@-~]|[\]PX^_][^\x07\x1b\n]*(?:\x07|\x1b\\)|[ -/]*[0-~])/g;

const CONTROL = /[\x00-\x07\x0b\x0c\x0e-\x1f\x7f-\x9f]/g;

/** The text that a terminal would be left showing. @param {string} output */
export const plain = (output) => output.replace(TO_START, "\r").split("\n").map(shown).join("\n");

/** Going back hides only what is then written over, or cleared. @param {string} line */
function shown(line) {
  /** @type {string[]} */
  const cells = [];
  let cursor = 0;
  for (const piece of line.split(CLEAR)) {
    if (CLEAR.test(piece)) {
      cells.length = piece.includes("2") ? 0 : Math.min(cursor, cells.length);
    }
    for (const character of piece.replace(SEQUENCE, "").replace(CONTROL, "")) {
      if (character === "\r" || character === "\b") {
        cursor = character === "\r" ? 0 : Math.max(0, cursor - 1);
      } else {
        cells[cursor++] = character;
      }
    }
  }
  return cells.join("");
}
