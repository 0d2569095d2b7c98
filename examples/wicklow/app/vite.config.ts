import react from '@vitejs/plugin-react';
import { defineConfig } from 'vite';
import { VitePWA } from 'vite-plugin-pwa';

import { createOfficePlugin } from './server/office.ts';

export default defineConfig({
  plugins: [
    react(),
    createOfficePlugin(),
    VitePWA({
      manifest: {
        name: 'Wicklow Field Services',
        short_name: 'Wicklow',
        theme_color: '#10302a',
        background_color: '#f4f6f5',
        icons: [{ src: 'icon.svg', sizes: 'any', type: 'image/svg+xml' }],
      },
      workbox: {
        globPatterns: ['**/*.{html,js,css,wasm,svg}', '**/*latin*.woff2'],
        maximumFileSizeToCacheInBytes: 16 << 20,
        clientsClaim: true,
      },
    }),
  ],
  build: { rolldownOptions: { input: ['index.html', 'dispatcher.html'] } },
  server: { host: '127.0.0.1' },
});
