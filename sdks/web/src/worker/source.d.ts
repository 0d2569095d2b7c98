/** `main.ts` with all its imports. `bundle-worker.js` writes the module. */
declare const source: string;
export default source;
