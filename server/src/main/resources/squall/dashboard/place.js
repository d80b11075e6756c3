// Keeps the reader's place: the scroll position of each entry in the history, and the focus.

const SAVE_MS = 150;

/** What the page that is being scrolled back to waits for. @type {Promise<unknown> | undefined} */
let restoring;
let saving = 0;

history.scrollRestoration = "manual";

function save() {
  clearTimeout(saving);
  if (!restoring) {
    history.replaceState({ scrollY }, "");
  }
}

addEventListener("scroll", () => {
  clearTimeout(saving);
  saving = window.setTimeout(save, SAVE_MS);
});
addEventListener("click", save, { capture: true });

/**
 * Scrolls to where this entry was left, and keeps the page long enough for that while it fills.
 * @param {Promise<unknown>} filled
 */
export async function restoreScroll(filled) {
  const top = Number(history.state?.scrollY ?? 0);
  clearTimeout(saving);
  restoring = top ? filled : undefined;
  document.body.style.minHeight = top ? `${top + innerHeight}px` : "";
  document.body.classList.toggle("filling", top > 0);
  scrollTo(0, top);
  await filled;
  if (restoring === filled) {
    restoring = undefined;
    document.body.style.minHeight = "";
    document.body.classList.remove("filling");
  }
}

/**
 * Makes a change, and puts the focus back on the link or field that stands for the same thing.
 * @param {Element} within
 * @param {() => void} change
 */
export function keepingFocus(within, change) {
  const focused = document.activeElement;
  const identity = focused && within.contains(focused) ? identify(focused) : "";
  const alike = () =>
    [...within.querySelectorAll("a, [name]")].filter((one) => identify(one) === identity);
  const place = identity && focused ? alike().indexOf(focused) : -1;
  change();
  const found = place < 0 ? [] : alike();
  const same = found[place] ?? found[0];
  if (same instanceof HTMLElement && same !== document.activeElement) {
    same.focus({ preventScroll: true });
  }
}

/** @param {Element} one */
const identify = (one) => one.getAttribute("name") ?? one.getAttribute("href") ?? "";
