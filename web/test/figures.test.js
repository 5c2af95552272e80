import assert from 'node:assert/strict';
import { test } from 'node:test';
import { describePath } from '../assets/player/figures.js';

test('a relayed path is not named after its last leg, which the viewer may have no way to use', () => {
  for (const [candidateType, want] of [['host', 'UDP, 4 ms'], ['relay', 'TURN, 4 ms']]) {
    assert.equal(describePath([
      { type: 'transport', id: 'transport', selectedCandidatePairId: 'pair' },
      { type: 'candidate-pair', id: 'pair', localCandidateId: 'ours', remoteCandidateId: 'theirs', currentRoundTripTime: 0.004 },
      { type: 'local-candidate', id: 'ours', candidateType },
      { type: 'remote-candidate', id: 'theirs', protocol: 'udp' },
    ]), want);
  }
});
