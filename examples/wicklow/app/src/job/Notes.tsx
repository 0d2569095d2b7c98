import { useQuery } from '@muster/web/react';
import type { ReactNode } from 'react';

import { Badge, ListEnd, PendingMark } from '../components/labels.tsx';
import { useApp } from '../context.ts';
import { formatDateTime } from '../format.ts';
import { mutations, queries } from '../generated.ts';
import { createNoteArguments } from '../writes.ts';
import { useJobDraft } from './drafts.ts';
import { type Job, useJobWrite } from './job.ts';
import { EditNoteForm, NewNoteForm, type Note, type NoteEdit } from './NoteForm.tsx';

export function Notes({ job }: { job: Job }): ReactNode {
  const ownId = BigInt(useApp().session.technicianId);
  const jobNotes = useQuery(queries.myJobNotes);
  const ownNotes = useQuery(queries.myRecentNotes);
  const [edit, setEdit] = useJobDraft<NoteEdit>(job, `note-edit/${job.id}`);
  // A removed job's notes leave with it, except the technician's own.
  const isRemoved = job.status === 'removed';
  const notes = (
    isRemoved ? ownNotes.rows.map((note) => ({ ...note, author_id: ownId })) : jobNotes.rows
  ).filter((note) => note.job_id === job.id);
  return (
    <div className="card">
      {edit ? (
        <EditNoteForm
          job={job}
          edit={edit}
          current={notes.find((note) => note.id === edit.original.id)}
          setEdit={setEdit}
        />
      ) : (
        <NewNoteForm job={job} />
      )}
      {notes.map((note) => (
        <NoteEntry
          key={note.$key}
          job={job}
          note={note}
          isOwn={note.author_id === ownId}
          onEdit={edit ? undefined : () => setEdit({ original: note, body: note.body ?? '' })}
        />
      ))}
      <ListEnd
        result={isRemoved ? { ...ownNotes, hasMoreRows: false } : jobNotes}
        count={notes.length}
      >
        {isRemoved ? 'Only your own recent notes are listed here' : 'No notes yet'}
      </ListEnd>
    </div>
  );
}

function NoteEntry(props: {
  job: Job;
  note: Note;
  isOwn: boolean;
  onEdit: (() => void) | undefined;
}): ReactNode {
  const { job, note, isOwn } = props;
  const { showToast } = useApp();
  const write = useJobWrite(job);
  const author = useQuery(queries.depotTechniciansByName).rows.find(
    (technician) => technician.id === note.author_id,
  );
  const otherName = note.author_id === null ? 'Dispatch' : (author?.display_name ?? 'Technician');
  const restoreNote = (): Promise<boolean> =>
    write(mutations.createNote, {
      ...createNoteArguments(job.id!, note.body!),
      note_id: note.id!,
      photo_keys: note.photo_keys ?? [],
      occurred_at: note.created_at!,
    });
  const deleteNote = async (): Promise<void> => {
    const isSaved = await write(mutations.deleteNote, { note_id: note.id! });
    if (isSaved) showToast({ message: 'Note deleted', undo: restoreNote });
  };
  return (
    <article className="entry">
      <div className="grow">
        <small>
          {isOwn ? 'You' : otherName} · {formatDateTime(note.created_at)}
          {note.edited_at && ' · edited'}{' '}
          <Badge value={note.is_customer_visible ? 'customer_can_see' : 'internal'} />
        </small>
        <p className="text" data-note={note.id}>
          {note.body}
        </p>
      </div>
      <PendingMark row={note} />
      {isOwn && props.onEdit && (
        <button className="link" onClick={props.onEdit}>
          Edit
        </button>
      )}
      {isOwn && !note.is_customer_visible && (
        <button className="link" onClick={() => void deleteNote()}>
          Delete
        </button>
      )}
    </article>
  );
}
