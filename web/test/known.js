import assert from 'node:assert/strict';

/**
 * Marks an assertion that one of the bugs in docs/known-issues.md breaks. It is written for the right outcome, and must
 * fail with the value that the bug gives. So the test fails once the bug is gone, and then this call is all that has to go.
 * @param {unknown} actual what the bug gives
 * @param {() => void} assertion
 */
export function expectFailure(actual, assertion) {
  assert.throws(assertion, { code: 'ERR_ASSERTION', actual }, 'a known issue has gone or changed: see docs/known-issues.md');
}
