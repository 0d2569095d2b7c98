import { createClientFactory } from '@muster/web/native';
import { requireNativeModule } from 'expo';
import { AppState } from 'react-native';

export * from '@muster/web/native';
export * from '@muster/web/react';

export const Client = createClientFactory(requireNativeModule('Muster'), AppState);
