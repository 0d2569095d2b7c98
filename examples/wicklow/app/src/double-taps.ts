const INTERVAL_MS = 500;
const DISTANCE_PX = 24;

/**
 * Drops the second tap of a double tap on a button. The first tap often removes its button, so the
 * second would reach whatever has moved there, such as the next row's Delete.
 */
export function ignoreDoubleTaps(): void {
  let previous: MouseEvent | undefined;
  const filterClick = (event: MouseEvent): void => {
    // A click by the keyboard has no position.
    if (event.detail === 0) return;
    const isRepeated =
      previous &&
      event.timeStamp - previous.timeStamp < INTERVAL_MS &&
      Math.hypot(event.clientX - previous.clientX, event.clientY - previous.clientY) < DISTANCE_PX;
    if (isRepeated) {
      event.preventDefault();
      event.stopPropagation();
    }
    previous = isRepeated || (event.target as Element).closest('button') ? event : undefined;
  };
  addEventListener('click', filterClick, { capture: true });
  for (const type of ['input', 'scroll']) {
    addEventListener(type, () => (previous = undefined), { capture: true });
  }
}
