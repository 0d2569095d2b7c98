import type { Client } from '@muster/web';
import { useClient } from '@muster/web/react';

import { useApp } from '../context.ts';
import { mutations, queries } from '../generated.ts';
import { useWrite, type WriteTarget } from '../writes.ts';

export function formatImageLabel(signerName: string | null | undefined): string {
  return signerName ? `Signature of ${signerName}` : 'Photo';
}

/** Returns a function that saves a photo, or with `signerName` a signature, and resolves to whether it did. */
export function useAddImage(target: WriteTarget) {
  const [client, { showToast }, write] = [useClient(), useApp(), useWrite(target)];
  return async (content: Blob, signerName: string | null): Promise<boolean> => {
    const hash = await client.addAttachment(content).catch(showToast);
    if (!hash) return false;
    const values = {
      image_id: crypto.randomUUID(),
      job_id: target.jobId,
      signer_name: signerName,
      hash,
      occurred_at: new Date(),
    };
    const label = formatImageLabel(signerName);
    if (!(await write(mutations.addJobImage, values, label))) return false;
    if (!client.getResult(queries.myJobImages, {}).rows.some(({ id }) => id === values.image_id)) {
      const message = `${label} saved. This tablet does not list the pictures of that job.`;
      showToast({ message, isConfirmation: true });
    }
    return true;
  };
}

/** Undoes the write that added the image `imageId`, so that it is never sent. Resolves to whether it could. */
export async function undoImage(client: Client, imageId: string): Promise<boolean> {
  const last = (await client.getPendingWrites()).at(-1);
  if (last?.mutation !== mutations.addJobImage.name || last.arguments.image_id !== imageId)
    return false;
  return client.undoWrite(last.mutationId).then(
    () => true,
    () => false,
  );
}

/** Whether the browser can decode `file` as an image. */
export function isDisplayable(file: Blob): Promise<boolean> {
  const [image, url] = [new Image(), URL.createObjectURL(file)];
  return new Promise<boolean>((resolve) => {
    image.onload = () => resolve(true);
    image.onerror = () => resolve(false);
    image.src = url;
  }).finally(() => URL.revokeObjectURL(url));
}
