import { call } from "./api.js";
import { anchor, card, element, fill, muted, table } from "./dom.js";
import { count, counted, number } from "./format.js";

/** @import { Job, StoredFile } from "./types.js" */

const SHOWN = 200;
const PIECE_BYTES = 1 << 20;

/** A file is put together and checked in the browser's memory. */
const MOST_IN_MEMORY = 256 << 20;

/** A job's stored files, for download. It is hidden while the job has none. */
export function filesCard() {
  const [list, note] = [element("div.stack"), element("p.muted")];
  const whole = Object.assign(card("Files", list, note), { hidden: true });
  /** @type {StoredFile[]} */
  let files = [];
  let id = "";
  list.addEventListener("click", ({ target }) => {
    const file = target instanceof HTMLButtonElement && files[Number(target.value)];
    if (file) {
      fill(note, "");
      save(file, id).catch((failure) => fill(note, failure.message));
    }
  });

  /** @param {Job} job */
  function show(job) {
    const {
      files: outputs = [],
      fileCount,
      log,
      lacksFiles,
    } = job.result ?? job.leftAtCancel ?? {};
    id = job.id;
    files = outputs.filter(({ path }) => !path.endsWith("/")).slice(0, SHOWN);
    const more = number(fileCount) - Math.min(outputs.length, SHOWN);
    if (log) {
      files.unshift({
        path: `${id.replace(":", "-")}.log`,
        bytes: log.bytes,
        sha256: log.sha256,
        object: log.name,
      });
    }
    whole.hidden = !(files.length || more || lacksFiles);
    fill(
      list,
      files.length
        ? table(files, "", {
            "<File": (file) => button(file.path, files.indexOf(file)),
            ">Bytes": (file) => count(file.bytes),
          })
        : "",
      more ? muted(`${counted(more, "more file")}. squall fetch ${id} --out DIR gets all.`) : "",
      lacksFiles ? muted("Its machine went before its files were stored.") : "",
    );
  }
  return { element: whole, show };
}

/** @param {string} text @param {number} value */
const button = (text, value) => Object.assign(element("button", text), { value: String(value) });

/** Small files share an object, and each larger one has its own. @param {StoredFile} file @param {string} id */
async function save(file, id) {
  const name = file.path.split("/").at(-1) ?? "";
  const bytes = number(file.bytes);
  if (bytes > MOST_IN_MEMORY) {
    throw new Error(`That file is too large for a browser. squall fetch ${id} --out DIR gets it.`);
  }
  const pieces = [];
  for (let done = 0; done < bytes; done += PIECE_BYTES) {
    /** @type {{ data?: string }} */
    const { data = "" } = await call("objects/read", {
      name: file.object,
      offset: number(file.offset) + done,
      bytes: Math.min(PIECE_BYTES, bytes - done),
    });
    pieces.push(Uint8Array.from(atob(data), (letter) => letter.charCodeAt(0)));
  }
  const blob = new Blob(pieces, { type: "application/octet-stream" });
  if (blob.size !== bytes) {
    throw new Error("The store has only a part of that file.");
  }
  const url = URL.createObjectURL(blob);
  try {
    if (bytes > 0 && !(await hasDigest(url, file.sha256))) {
      throw new Error(`${name} is damaged in the store, so it was not saved.`);
    }
    Object.assign(anchor(url, ""), { download: name }).click();
  } finally {
    URL.revokeObjectURL(url);
  }
}

/** Unlike `crypto.subtle`, this also works without TLS. @param {string} url @param {string} hex */
function hasDigest(url, hex) {
  const digest = hex.replace(/../g, (pair) => String.fromCharCode(Number.parseInt(pair, 16)));
  return fetch(url, { integrity: `sha256-${btoa(digest)}` }).then(
    () => true,
    () => false,
  );
}
