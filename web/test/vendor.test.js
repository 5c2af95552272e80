import assert from 'node:assert/strict';
import { readFileSync, readdirSync } from 'node:fs';
import { test } from 'node:test';
import { VENDOR, vendorFiles } from '../vendor.js';

test('the pages have the libraries that package-lock.json names', () => {
  assert.deepEqual(readdirSync(VENDOR).sort(), vendorFiles().map(([name]) => name).sort());
  for (const [name, content] of vendorFiles()) assert.ok(readFileSync(new URL(name, VENDOR), 'utf8') === content, `${name} differs: run npm run vendor`);
});
