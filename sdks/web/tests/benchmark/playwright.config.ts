import { defineConfig } from '@playwright/test';

export default defineConfig({
  testMatch: 'benchmark.ts',
  outputDir: '../../../../target/playwright',
  reporter: 'list',
  workers: 1,
  timeout: 1_800_000,
  expect: { timeout: 600_000 },
});
