import type * as native from '@muster/web/native';

export * from '@muster/web/native';
export * from '@muster/web/react';

export type Client = native.Client;
export const Client: ReturnType<typeof native.createClientFactory>;
