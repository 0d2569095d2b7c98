/** A lock on a directory that ends with its process. Node.js has no `flock`. */

import { randomUUID } from 'node:crypto';
import { once } from 'node:events';
import { constants, existsSync } from 'node:fs';
import { open, readdir, rm } from 'node:fs/promises';
import { connect, createServer } from 'node:net';
import { join } from 'node:path';
import { setTimeout } from 'node:timers/promises';

const SOCKET_PREFIX = 'lock-';
/** A later contender that still listens after this time has the lock. */
const WITHDRAWAL_TIMEOUT_MS = 10_000;
const POLL_INTERVAL_MS = 5;
/** With these, `open` fails while another descriptor has the file: `O_EXLOCK`, and libuv's form of it. */
const EXCLUSIVE_FLAGS: Partial<Record<NodeJS.Platform, number>> = {
  darwin: 0x20 | constants.O_NONBLOCK,
  win32: 0x10000000,
};

type Unlock = () => Promise<void>;

/** Returns `undefined` if the directory is locked. */
export async function lockDirectory(directory: string): Promise<Unlock | undefined> {
  const flags = EXCLUSIVE_FLAGS[process.platform];
  if (flags === undefined) return lockWithSocket(directory);
  try {
    const file = await open(join(directory, 'lock'), constants.O_RDWR | constants.O_CREAT | flags);
    return () => file.close();
  } catch (error) {
    if (!['EAGAIN', 'EBUSY'].includes((error as NodeJS.ErrnoException).code!)) throw error;
  }
}

/**
 * Each contender listens on its own socket in the directory, and then tries the others'. So of two,
 * at least the later one finds the other. Unlike a process id, this also works between containers.
 * If both find each other, the one with the later name withdraws, and the other waits for that.
 */
async function lockWithSocket(directory: string): Promise<Unlock | undefined> {
  const handle = await open(directory);
  // A socket's path has at most 107 bytes.
  const getPath = (name: string) => `/proc/self/fd/${handle.fd}/${name}`;
  // The clock is that of the system, so the holder's name is nearly always the earliest.
  const time = String(process.hrtime.bigint()).padStart(20, '0');
  const ownName = `${SOCKET_PREFIX}time-${time}-${randomUUID()}`;
  const server = createServer((socket) => socket.destroy());
  const unlock = async () => {
    await new Promise((resolve) => server.close(resolve));
    await handle.close();
  };
  let isLocked = false;
  try {
    await once(server.listen({ path: getPath(ownName), exclusive: true }), 'listening');
    const deadlineMs = performance.now() + WITHDRAWAL_TIMEOUT_MS;
    for (const name of (await readdir(directory)).sort()) {
      if (!name.startsWith(SOCKET_PREFIX) || name === ownName) continue;
      while (await isListening(getPath(name))) {
        if (name < ownName || performance.now() > deadlineMs) return undefined;
        await setTimeout(POLL_INTERVAL_MS);
      }
      await rm(getPath(name), { force: true });
    }
    // A contender has deleted the socket if it tried that just before the server listened.
    isLocked = existsSync(getPath(ownName));
    return isLocked ? unlock : undefined;
  } finally {
    if (!isLocked) await unlock();
  }
}

async function isListening(path: string): Promise<boolean> {
  const socket = connect(path);
  try {
    await once(socket, 'connect');
    return true;
  } catch (error) {
    return !['ECONNREFUSED', 'ENOENT'].includes((error as NodeJS.ErrnoException).code!);
  } finally {
    socket.destroy();
  }
}
