import { Search } from 'lucide-react';
import { type ReactNode, useRef } from 'react';

export type Fields = Record<string, string | undefined>;

/** Keeps what was typed unless `onSave` resolves to true, and ignores a second tap meanwhile. */
export function Form(props: {
  className?: string;
  onSave: (fields: Fields) => Promise<boolean>;
  onSaved?: () => void;
  children: ReactNode;
}) {
  const isSaving = useRef(false);
  const save = async (form: HTMLFormElement) => {
    if (isSaving.current) return;
    isSaving.current = true;
    const isSaved = await props
      .onSave(Object.fromEntries(new FormData(form)) as Fields)
      .finally(() => (isSaving.current = false));
    if (!isSaved) return;
    form.reset();
    props.onSaved?.();
  };
  return (
    <form
      className={props.className ?? 'form'}
      onSubmit={(event) => {
        event.preventDefault();
        void save(event.currentTarget);
      }}
    >
      {props.children}
    </form>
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
