// Keeps a click on the control at which the user aimed it.

const CONTROL_SELECTOR = "button, label, summary";
/** The click of a tap is a separate event, which follows the finger's release. */
const TAP_DELAY_MS = 300;

/**
 * Present from the press of a control until its click.
 * @type {PromiseWithResolvers<void> | undefined}
 */
let press;

/** A browser drops a click whose target is replaced or moved during the press, so each update waits for this. */
export async function waitForRelease() {
  while (press) await press.promise;
}

export function isControlPressed() {
  return !!press;
}

/** @param {Event} event */
function findControl({ target }) {
  return target instanceof Element ? target.closest(CONTROL_SELECTOR) : null;
}

/** @param {Event} event */
function startPress(event) {
  const previousPress = press;
  press = findControl(event) ? Promise.withResolvers() : undefined;
  previousPress?.resolve();
}

/** @param {number} delayMs */
function endPress(delayMs) {
  const endedPress = press;
  setTimeout(() => {
    if (press === endedPress) press = undefined;
    endedPress?.resolve();
  }, delayMs);
}

export function installInputGuards() {
  /** @type {Element | null} */
  let lastControl = null;
  // The first click of a double click can put another element under the pointer.
  const isStrayClick = (/** @type {MouseEvent} */ event) => {
    const control = findControl(event);
    return (
      event.detail > 1 && control !== lastControl && (control?.matches("button") || lastControl?.matches("button"))
    );
  };
  const handleClick = (/** @type {MouseEvent} */ event) => {
    // The click's own changes are shown at once, and those that have waited follow its handlers.
    endPress(0);
    press = undefined;
    if (isStrayClick(event)) {
      event.preventDefault();
      event.stopPropagation();
    } else if (event.detail === 1) lastControl = findControl(event);
  };
  addEventListener("pointerdown", (event) => event.button === 0 && startPress(event), true);
  addEventListener("keydown", (event) => event.key === " " && startPress(event), true);
  addEventListener("pointerup", (event) => endPress(event.pointerType === "mouse" ? 0 : TAP_DELAY_MS), true);
  addEventListener("keyup", (event) => event.key === " " && endPress(0), true);
  addEventListener("pointercancel", () => endPress(0), true);
  addEventListener("blur", () => endPress(0));
  // This event moves the focus.
  addEventListener("mousedown", (event) => isStrayClick(event) && event.preventDefault(), true);
  addEventListener("click", handleClick, true);
}
