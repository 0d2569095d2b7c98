import { MusterError } from '@muster/web';

const RELOAD_ADVICE = 'The app has stopped. Reload it, and try again.';

const ERROR_MESSAGES: Record<string, string> = {
  store_full: 'This tablet is full. Free some space or send your work, and try again.',
  invalid_arguments: 'A value is too long or not allowed.',
  attachment_denied: 'This picture is no longer on this tablet.',
  cannot_undo: 'This can no longer be undone.',
  not_pending: 'This can no longer be undone.',
  limit_exceeded: 'A file is over 200 MB, or too much work is waiting to be sent.',
  version_mismatch: 'Another tab has another version of the app. Close it, and reload this one.',
  worker_failed: RELOAD_ADVICE,
  closed: RELOAD_ADVICE,
};

/** The SDK's messages are for programmers. The app's own errors are already for technicians. */
export function describeError(error: { message: string }): string {
  if (!(error instanceof MusterError)) return error.message;
  return ERROR_MESSAGES[error.code] ?? `The app could not do that (code ${error.code}).`;
}
