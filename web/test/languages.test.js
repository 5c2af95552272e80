import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Languages, nameOf } from '../assets/player/languages.js';

const tracks = ['es', 'pt-PT', 'pt-BR', 'de'].map((language) => ({ stream: `game.${language}`, language, of: 'game', live: language !== 'de' }));
const booths = ['en', 'es'].map((language) => ({ stream: language, language, live: true }));

test('one language is heard: the chosen one, or else the browser\'s', () => {
  for (const [commentaries, chosen, preferred, heard] of /** @type {const} */ ([
    [tracks, undefined, ['es-MX'], 'game.es'],
    [tracks, undefined, ['pt-br'], 'game.pt-BR'],
    [tracks, undefined, ['en', 'es'], 'game'],
    [tracks, 'original', ['es'], 'game'],
    [tracks, 'pt', ['es'], 'game.pt-PT'],
    [tracks, 'de', ['fr'], 'game'],
    [booths, undefined, ['fr', 'es'], 'game,es'],
    [booths, undefined, ['fr'], 'game,en'],
    [tracks, 'de', ['es'], 'game'],
    [booths.with(1, { ...booths[1], live: false }), 'es', ['fr'], 'game'],
    [booths, 'original', ['en'], 'game'],
  ])) {
    const languages = new Languages({ commentaries }, chosen, preferred);
    assert.equal(['game', ...commentaries.map(({ stream }) => stream)].filter((name) => !languages.mutes(name)).join(), heard);
  }
});

test('the menu names each language in its own words', () => {
  assert.deepEqual(['original', 'es', 'de.4', '3'].map(nameOf), ['Original', 'Español', 'Deutsch (4)', 'Audio 3']);
});
