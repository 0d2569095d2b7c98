import { useClient } from '@muster/web/react';

import { useApp } from '../context.ts';
import { mutations } from '../generated.ts';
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
    return write(mutations.addJobImage, values, formatImageLabel(signerName));
  };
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
