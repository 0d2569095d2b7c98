import type { SyncStatus } from '@muster/web';

const DATE_TIME = new Intl.DateTimeFormat('en-IE', {
  weekday: 'short',
  day: 'numeric',
  month: 'short',
  hour: '2-digit',
  minute: '2-digit',
});
const DATE = new Intl.DateTimeFormat('en-IE', { dateStyle: 'medium', timeZone: 'UTC' });
const RELATIVE_TIME = new Intl.RelativeTimeFormat('en-IE', { style: 'short' });

function formatInstant(format: Intl.DateTimeFormat, text: string | null | undefined) {
  // PostgreSQL's `infinity` is no Date.
  return text && !Number.isNaN(Date.parse(text)) ? format.format(new Date(text)) : text;
}

export const formatDateTime = formatInstant.bind(null, DATE_TIME);
export const formatDate = formatInstant.bind(null, DATE);

export function formatAge(ageMs: number): string {
  const minutes = Math.floor(ageMs / 60_000);
  if (minutes < 1) return 'just now';
  if (minutes < 60) return RELATIVE_TIME.format(-minutes, 'minute');
  if (minutes < 48 * 60) return RELATIVE_TIME.format(-Math.floor(minutes / 60), 'hour');
  return RELATIVE_TIME.format(-Math.floor(minutes / (24 * 60)), 'day');
}

/** `in_progress` becomes `In progress`. */
export function formatLabel(label: string | null | undefined): string {
  return (label ?? '').replaceAll('_', ' ').replace(/^./, (letter) => letter.toUpperCase());
}

/** Drops the trailing zeros of a decimal's text. */
export function formatQuantity(quantity: string | null | undefined): string {
  return quantity?.replace(/(\.\d*?)0*$/, '$1').replace(/\.$/, '') ?? '';
}

/** The server assigns a job's number, so a job created offline has none yet. */
export function formatJobNumber(number: bigint | string | undefined): string {
  return number === undefined ? 'New' : `#${number}`;
}

export function removeCaseAndAccents(text: string): string {
  return text
    .normalize('NFD')
    .replace(/\p{Mark}/gu, '')
    .toLowerCase();
}

/** Whether `text` contains every word of `search`, in any order, ignoring letter case and accents. */
export function matchesSearch(text: string, search: string): boolean {
  const [plainText, words] = [
    removeCaseAndAccents(text),
    removeCaseAndAccents(search).split(/\s+/),
  ];
  return words.every((word) => plainText.includes(word));
}

const UNIT_SYMBOLS: Record<string, string> = { metre: 'm', litre: 'L', kilogram: 'kg' };

export function formatAmount(quantity: string | undefined, unit = ''): string {
  return `${formatQuantity(quantity)} ${UNIT_SYMBOLS[unit] ?? unit}`.trim();
}

export function formatUnitPrice(price: string, unit = 'unit'): string {
  return `€${price} ${unit === 'each' ? unit : `per ${UNIT_SYMBOLS[unit] ?? unit}`}`;
}

export function formatCount(count: number, noun: string): string {
  return `${count.toLocaleString('en-IE')} ${noun}${count === 1 ? '' : 's'}`;
}

/** Empty if nothing is unsent. */
export function formatUnsentWork({ pendingWriteCount, pendingUploadCount }: SyncStatus): string {
  return [
    pendingWriteCount > 0 && formatCount(pendingWriteCount, 'change'),
    pendingUploadCount > 0 && formatCount(pendingUploadCount, 'picture'),
  ]
    .filter(Boolean)
    .join(' and ');
}
