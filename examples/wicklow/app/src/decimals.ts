/** Decimal numbers as texts, which is how PostgreSQL's `numeric` reaches the app. */

/** Readings and quantities are stored with this many digits after the point. */
const SCALE = 3;

export type ParsedDecimal = { value: string; problem?: never } | { value?: never; problem: string };

/** Accepts a point or a comma before the decimals, and refuses a text that has two meanings. */
export function parseDecimal(text: string, integerDigitCountMax: number): ParsedDecimal {
  const [, sign, integer = '', separator, fraction = ''] =
    /^([+-]?)(\d*)(?:([.,])(\d*))?$/.exec(text.trim()) ?? [];
  if (!integer && !fraction) return { problem: 'Enter a number, such as 1.5.' };
  if (separator === ',' && /^[1-9]\d{0,2}$/.test(integer) && fraction.length === 3) {
    return { problem: `Enter ${sign}${integer}${fraction} or ${sign}${integer}.${fraction}.` };
  }
  if (fraction.replace(/0+$/, '').length > SCALE) {
    return { problem: `Enter at most ${SCALE} decimals.` };
  }
  if (integer.replace(/^0+/, '').length > integerDigitCountMax) {
    return { problem: `Enter at most ${integerDigitCountMax} digits before the decimals.` };
  }
  return { value: `${sign === '-' ? '-' : ''}${integer || '0'}${fraction && `.${fraction}`}` };
}

function countThousandths(decimal: string): bigint {
  const [integer, fraction = ''] = decimal.split('.');
  return BigInt(integer + fraction.padEnd(SCALE, '0').slice(0, SCALE));
}

/** Rounds the exact product of two non-negative numbers to cents, as PostgreSQL's `round` does. */
export function computeTotal(quantity: string, unitPrice: string): string {
  const cents = (countThousandths(quantity) * countThousandths(unitPrice) + 5000n) / 10_000n;
  return `${cents / 100n}.${String(cents % 100n).padStart(2, '0')}`;
}
