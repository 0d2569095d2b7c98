import type { RowOf } from '@muster/web';
import type { ReactNode } from 'react';

import { DiscardButton, Form, RequiredText, VisibilityCheckbox } from '../components/forms.tsx';
import { Badge } from '../components/labels.tsx';
import { mutations, type queries } from '../generated.ts';
import { createNoteArguments } from '../writes.ts';
import { useJobDraft } from './drafts.ts';
import { type Job, useJobWrite } from './job.ts';

export type Note = RowOf<typeof queries.myJobNotes>;

export interface NoteEdit {
  /** The note as it was when editing began: a later change by the office must reject the edit. */
  original: Note;
  body: string;
}

export function NewNoteForm({ job }: { job: Job }): ReactNode {
  const write = useJobWrite(job);
  const [draft, setDraft] = useJobDraft<{ body: string; isVisible: boolean }>(
    job,
    `note/${job.id}`,
  );
  const { body = '', isVisible = false } = draft ?? {};
  return (
    <Form
      onSave={() => write(mutations.createNote, createNoteArguments(job.id!, body, isVisible))}
      onSaved={setDraft}
    >
      <RequiredText
        aria-label="Note"
        placeholder="What did you find?"
        value={body}
        onChange={({ target }) => setDraft({ body: target.value, isVisible })}
      />
      <div className="actions">
        <button className="primary">Add note</button>
        <VisibilityCheckbox
          checked={isVisible}
          onChange={({ target }) => setDraft({ body, isVisible: target.checked })}
        />
      </div>
    </Form>
  );
}

/** If the note has changed since editing began, the text can only become a new note. */
export function EditNoteForm(props: {
  job: Job;
  edit: NoteEdit;
  current: Note | undefined;
  setEdit: (edit?: NoteEdit) => void;
}): ReactNode {
  const { job, edit, current, setEdit } = props;
  const { original, body } = edit;
  const write = useJobWrite(job);
  const isOutdated = current?.revision !== original.revision || current?.body !== original.body;
  const isVisible = (current ?? original).is_customer_visible;
  const saveEdit = (): Promise<boolean> =>
    isOutdated
      ? write(mutations.createNote, {
          ...createNoteArguments(job.id!, body, isVisible),
          photo_keys: original.photo_keys ?? [],
        })
      : write(mutations.editNote, {
          note_id: original.id!,
          body,
          photo_keys: original.photo_keys ?? [],
          expected_revision: original.revision ?? 1,
          occurred_at: new Date(),
        });
  return (
    <Form onSave={saveEdit} onSaved={setEdit}>
      {isOutdated && current?.body !== body && (
        <p className="warning" role="alert">
          This note was {current ? 'changed' : 'deleted'} while you were editing it.
        </p>
      )}
      <RequiredText
        aria-label="Note"
        value={body}
        onChange={({ target }) => setEdit({ original, body: target.value })}
      />
      <div className="actions">
        <button className="primary">{isOutdated ? 'Add as a new note' : 'Save note'}</button>
        <DiscardButton hasText={body !== original.body && body.trim() !== ''} onDiscard={setEdit}>
          Cancel
        </DiscardButton>
        {isVisible && <Badge value="customer_can_see" />}
      </div>
    </Form>
  );
}
