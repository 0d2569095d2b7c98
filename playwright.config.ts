import { defineConfig } from '@playwright/test';

export default defineConfig({
  projects: [
    { name: 'sdk', testDir: 'sdks/web/tests' },
    { name: 'wicklow', testDir: 'examples/wicklow/app/tests' },
  ],
  testMatch: '*.spec.ts',
  outputDir: 'target/playwright',
  reporter: 'list',
  workers: '13%',
  timeout: 300_000,
  expect: { timeout: 60_000 },
});
