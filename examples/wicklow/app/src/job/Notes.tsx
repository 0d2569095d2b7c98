import type { RowOf } from '@muster/web';
import { useQuery } from '@muster/web/react';
import { useContext, useState } from 'react';

import { Form } from '../components/forms.tsx';
import { ListEnd, PendingMark } from '../components/labels.tsx';
import { formatDateTime } from '../format.ts';
import { mutations, queries } from '../generated.ts';
import { AppContext, createNoteArguments } from '../writes.ts';
import { type Job, useJobWrite } from './job.ts';

type Note = RowOf<typeof queries.myOpenJobNotes>;

export function Notes({ job }: { job: Job }) {
  const result = useQuery(queries.myOpenJobNotes);
  const colleagues = useQuery(queries.depotTechniciansByName).rows;
  const ownId = BigInt(useContext(AppContext).session.technicianId);
  const write = useJobWrite(job);
  // The note as it was when editing began: a later change by the office must reject the edit.
  const [edited, setEdited] = useState<Note>();
  const notes = result.rows.filter((note) => note.job_id === job.id);
  const getAuthor = ({ author_id: id }: Note) => {
    if (id === ownId) return 'You';
    return id === null
      ? 'Dispatch'
      : (colleagues.find((row) => row.id === id)?.display_name ?? 'Technician');
  };
  return (
    <div className="card">
      <Form
        key={edited?.$key}
        onSaved={() => setEdited(undefined)}
        onSave={({ body = '', isVisible }) =>
          edited
            ? write(mutations.editNote, {
                note_id: edited.id!,
                body,
                photo_keys: edited.photo_keys ?? [],
                expected_revision: edited.revision ?? 1,
                occurred_at: new Date(),
              })
            : write(mutations.createNote, createNoteArguments(job.id!, body, Boolean(isVisible)))
        }
      >
        <textarea
          name="body"
          aria-label="Note"
          placeholder="What did you find?"
          defaultValue={edited?.body}
          required
          maxLength={20_000}
        />
        <div className="actions">
          <button className="primary">{edited ? 'Save note' : 'Add note'}</button>
          {edited ? (
            <button type="button" onClick={() => setEdited(undefined)}>
              Cancel
            </button>
          ) : (
            <label className="row">
              <input type="checkbox" name="isVisible" /> Visible to the customer
            </label>
          )}
        </div>
      </Form>
      {notes.map((note) => (
        <article key={note.$key} className="entry">
          <div className="grow">
            <small>
              {getAuthor(note)} · {formatDateTime(note.created_at)}
              {note.edited_at && ' · edited'}
            </small>
            <p className="text" data-note={note.id}>
              {note.body}
            </p>
          </div>
          <PendingMark row={note} />
          {note.author_id === ownId && (
            <button className="link" onClick={() => setEdited(note)}>
              Edit
            </button>
          )}
          {note.author_id === ownId && !note.is_customer_visible && (
            <button
              className="link"
              onClick={() => void write(mutations.deleteNote, { note_id: note.id! })}
            >
              Delete
            </button>
          )}
        </article>
      ))}
      <ListEnd result={result} count={notes.length}>
        No notes yet
      </ListEnd>
    </div>
  );
}
