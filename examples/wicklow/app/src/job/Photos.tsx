import type { RowOf } from '@muster/web';
import { useClient, useQuery } from '@muster/web/react';
import { Camera, Signature } from 'lucide-react';
import { type ReactNode, useRef } from 'react';

import { ListEnd, PendingMark } from '../components/labels.tsx';
import { StoredImage } from '../components/StoredImage.tsx';
import { useApp } from '../context.ts';
import { formatDateTime } from '../format.ts';
import { mutations, queries } from '../generated.ts';
import { type SignatureDraft, useJobDraft } from './drafts.ts';
import { formatImageLabel, isDisplayable, undoImage, useAddImage } from './images.ts';
import { createJobTarget, type Job, useJobWrite } from './job.ts';
import { trackSavingImage, useSavingMessage } from './saving-images.ts';
import { SignatureForm } from './SignatureForm.tsx';

/** A job's photos and signatures. */
export function Photos({ job }: { job: Job }): ReactNode {
  const { showToast } = useApp();
  const target = createJobTarget(job);
  const addImage = useAddImage(target);
  const result = useQuery(queries.myJobImages);
  const images = result.rows.filter((image) => image.job_id === job.id);
  const fileInput = useRef<HTMLInputElement>(null);
  const [signature, setSignature] = useJobDraft<SignatureDraft>(job, `signature/${job.id}`);
  const savingMessage = useSavingMessage(job.id);
  const addPhoto = async (file: File): Promise<void> => {
    if (await isDisplayable(file)) await addImage(file, null);
    else showToast({ message: `Not saved: ${file.name} is not a picture that this app can show.` });
  };
  const addPhotos = (input: HTMLInputElement): void => {
    const files = [...input.files!];
    // Otherwise choosing the same file again fires no event.
    input.value = '';
    let previous = Promise.resolve();
    for (const file of files) {
      previous = trackSavingImage(
        target.jobId,
        previous.then(() => addPhoto(file)).catch(showToast),
      );
    }
  };
  return (
    <div className="card">
      {signature ? (
        <SignatureForm target={target} draft={signature} setDraft={setSignature} />
      ) : (
        <div className="entry">
          <input
            ref={fileInput}
            type="file"
            accept="image/*"
            multiple
            hidden
            onChange={({ target }) => addPhotos(target)}
          />
          <button onClick={() => fileInput.current!.click()}>
            <Camera /> Add photos
          </button>
          <button onClick={() => setSignature({ signerName: '', strokes: [] })}>
            <Signature /> Take a signature
          </button>
        </div>
      )}
      {savingMessage && (
        <p className="entry" role="status">
          {savingMessage}
        </p>
      )}
      {images.map((image) => (
        <ImageEntry key={image.$key} job={job} image={image} />
      ))}
      <ListEnd result={result} count={images.length}>
        {job.status === 'removed' ? 'The photos have left with the job' : 'No photos yet'}
      </ListEnd>
    </div>
  );
}

function ImageEntry(props: { job: Job; image: RowOf<typeof queries.myJobImages> }): ReactNode {
  const { job, image } = props;
  const [client, { session, showToast }] = [useClient(), useApp()];
  const write = useJobWrite(job);
  const label = formatImageLabel(image.signer_name);
  const deleteImage = async (): Promise<void> => {
    if (!confirm('Delete this picture?') || (await undoImage(client, image.id!))) return;
    await write(mutations.deleteJobImage, { image_id: image.id! }, `Deletion: ${label}`);
  };
  return (
    <article className="entry">
      <StoredImage hash={image.hash} label={label} />
      <div className="grow">
        {label}
        <small className="row">{formatDateTime(image.taken_at)}</small>
      </div>
      <PendingMark row={image} />
      {image.author_id === BigInt(session.technicianId) && (
        <button className="link" onClick={() => void deleteImage().catch(showToast)}>
          Delete
        </button>
      )}
    </article>
  );
}
