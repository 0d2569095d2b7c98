// Turns the compiled worker into one string, from which a tab starts workers without a network.

import { writeFileSync } from 'node:fs';
import { join } from 'node:path';

import { build } from 'vite';

const directory = join(import.meta.dirname, 'dist/worker');
const [{ output }] = await build({
  configFile: false,
  logLevel: 'warn',
  build: { write: false, lib: { entry: join(directory, 'main.js'), formats: ['es'] } },
});
writeFileSync(join(directory, 'source.js'), `export default ${JSON.stringify(output[0].code)};\n`);
