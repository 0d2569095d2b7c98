import { Search } from 'lucide-react';
import { type ComponentProps, type ReactNode, useRef } from 'react';

import { parseDecimal } from '../decimals.ts';

export type Fields = Record<string, string | undefined>;

export const TEXT_LENGTH_MAX = 20_000;

/** Calls `onSaved` if `onSave` resolves to true, and ignores a second submission meanwhile. */
export function Form(props: {
  className?: string;
  /** Why the form cannot be saved now. */
  refusal?: string | undefined;
  onSave: (fields: Fields) => Promise<boolean>;
  onSaved?: () => void;
  children: ReactNode;
}) {
  const isSaving = useRef(false);
  const save = async (form: HTMLFormElement) => {
    if (isSaving.current || props.refusal) return;
    isSaving.current = true;
    const isSaved = await props
      .onSave(Object.fromEntries(new FormData(form)) as Fields)
      .finally(() => (isSaving.current = false));
    if (isSaved) props.onSaved?.();
  };
  return (
    <form
      className={props.className ?? 'form'}
      onSubmit={(event) => {
        event.preventDefault();
        void save(event.currentTarget);
      }}
    >
      {props.refusal && (
        <p className="warning" role="alert">
          {props.refusal}
        </p>
      )}
      {props.children}
    </form>
  );
}

/** A text area that refuses blank text. `required` alone accepts spaces. */
export function RequiredText(props: ComponentProps<'textarea'> & { value: string }): ReactNode {
  const problem = props.value.trim() ? '' : 'Enter some text.';
  return (
    <textarea
      required
      maxLength={TEXT_LENGTH_MAX}
      ref={(element) => element?.setCustomValidity(problem)}
      {...props}
    />
  );
}

/** A text input, because one of the type `number` drops a typed comma, and reads `1,5` as 15. */
export function DecimalInput(props: {
  label: string;
  value: string;
  integerDigitCountMax: number;
  /** The number is required, and must be above zero. */
  isPositive?: boolean;
  onChange: (text: string) => void;
}): ReactNode {
  const { label, value, isPositive } = props;
  const parsed = parseDecimal(value, props.integerDigitCountMax);
  const signProblem = isPositive && Number(parsed.value) <= 0 ? 'Enter a number above 0.' : '';
  const problem = value.trim() || isPositive ? (parsed.problem ?? signProblem) : '';
  return (
    <input
      className="decimal"
      // The decimal keyboard of a tablet can lack a minus sign.
      inputMode={isPositive ? 'decimal' : 'text'}
      autoComplete="off"
      aria-label={label}
      placeholder={label}
      value={value}
      ref={(element) => element?.setCustomValidity(problem)}
      onChange={({ target }) => props.onChange(target.value)}
    />
  );
}

/** Asks first if it would delete typed text. */
export function DiscardButton(props: {
  hasText: boolean;
  question?: string;
  onDiscard: () => void;
  children: ReactNode;
}): ReactNode {
  const { question = 'Delete what you typed?' } = props;
  const discard = () => (!props.hasText || confirm(question)) && props.onDiscard();
  return (
    <button type="button" onClick={discard}>
      {props.children}
    </button>
  );
}

export function VisibilityCheckbox(props: ComponentProps<'input'>): ReactNode {
  return (
    <label className="row">
      <input type="checkbox" {...props} />
      Visible to the customer
    </label>
  );
}

export function SearchBox(props: {
  label: string;
  value: string;
  onChange: (text: string) => void;
}) {
  return (
    <label className="search">
      <Search />
      <input
        type="search"
        aria-label={props.label}
        placeholder={props.label}
        value={props.value}
        onChange={(event) => props.onChange(event.target.value)}
      />
    </label>
  );
}
