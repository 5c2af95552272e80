import assert from 'node:assert/strict';
import { createHash } from 'node:crypto';
import { readFileSync, readdirSync } from 'node:fs';
import { test } from 'node:test';
import { HASHES } from '../assets/player/libraries.js';
import { VENDOR, vendorFiles } from '../vendor.js';

test('the pages have the libraries that package-lock.json names', () => {
  assert.deepEqual(readdirSync(VENDOR).sort(), vendorFiles().map(([name]) => name).sort());
  for (const [name, content] of vendorFiles()) assert.ok(readFileSync(new URL(name, VENDOR), 'utf8') === content, `${name} differs: run npm run vendor`);
});

test('the player knows the hashes of its libraries', () => {
  for (const [name, hash] of Object.entries(HASHES)) {
    const actual = `sha256-${createHash('sha256').update(readFileSync(new URL(name, VENDOR))).digest('base64')}`;
    assert.equal(hash, actual, `put ${actual} into player/libraries.js for ${name}`);
  }
});
