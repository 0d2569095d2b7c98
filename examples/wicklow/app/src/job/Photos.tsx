import type { RowOf } from '@muster/web';
import { useClient, useQuery } from '@muster/web/react';
import { Camera, Signature } from 'lucide-react';
import { type ReactNode, useRef, useState } from 'react';

import { ListEnd, PendingMark } from '../components/labels.tsx';
import { StoredImage } from '../components/StoredImage.tsx';
import { useApp } from '../context.ts';
import { formatDateTime } from '../format.ts';
import { mutations, queries } from '../generated.ts';
import { type Job, useJobWrite } from './job.ts';
import { SignatureForm } from './SignatureForm.tsx';

function formatImageLabel(signerName: string | null | undefined): string {
  return signerName ? `Signature of ${signerName}` : 'Photo';
}

/** A job's photos and signatures. */
export function Photos({ job }: { job: Job }): ReactNode {
  const client = useClient();
  const { showToast } = useApp();
  const write = useJobWrite(job);
  const result = useQuery(queries.myJobImages);
  const images = result.rows.filter((image) => image.job_id === job.id);
  const fileInput = useRef<HTMLInputElement>(null);
  const [isSigning, setIsSigning] = useState(false);
  const addImage = async (content: Blob, signerName: string | null): Promise<boolean> => {
    const hash = await client.addAttachment(content).catch(showToast);
    if (!hash) return false;
    const values = {
      image_id: crypto.randomUUID(),
      job_id: job.id!,
      signer_name: signerName,
      hash,
      occurred_at: new Date(),
    };
    return write(mutations.addJobImage, values, formatImageLabel(signerName));
  };
  const addPhotos = async (input: HTMLInputElement): Promise<void> => {
    const files = [...input.files!];
    // Otherwise choosing the same file again fires no event.
    input.value = '';
    for (const file of files) await addImage(file, null);
  };
  return (
    <div className="card">
      {isSigning ? (
        <SignatureForm onSave={addImage} onClose={() => setIsSigning(false)} />
      ) : (
        <div className="entry">
          <input
            ref={fileInput}
            type="file"
            accept="image/*"
            multiple
            hidden
            onChange={({ target }) => void addPhotos(target)}
          />
          <button onClick={() => fileInput.current!.click()}>
            <Camera /> Add photos
          </button>
          <button onClick={() => setIsSigning(true)}>
            <Signature /> Take a signature
          </button>
        </div>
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
  const { session } = useApp();
  const write = useJobWrite(job);
  const label = formatImageLabel(image.signer_name);
  const deleteImage = () =>
    confirm('Delete this picture?') &&
    void write(mutations.deleteJobImage, { image_id: image.id! }, `Deletion: ${label}`);
  return (
    <article className="entry">
      <StoredImage hash={image.hash} label={label} />
      <div className="grow">
        {label}
        <small className="row">{formatDateTime(image.taken_at)}</small>
      </div>
      <PendingMark row={image} />
      {image.author_id === BigInt(session.technicianId) && (
        <button className="link" onClick={deleteImage}>
          Delete
        </button>
      )}
    </article>
  );
}
