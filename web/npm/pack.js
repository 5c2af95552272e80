// Packs the player for npm, into the folder that is named or into dist. The package has the source as it is, with declarations made from its JSDoc.
import { execFileSync } from 'node:child_process';
import { cpSync, mkdirSync, mkdtempSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join, resolve } from 'node:path';
import { fileURLToPath } from 'node:url';

const root = fileURLToPath(new URL('../..', import.meta.url));
const destination = resolve(process.argv[2] ?? join(root, 'dist'));
const stage = mkdtempSync(join(tmpdir(), 'spillway-player-'));
try {
  for (const folder of ['common', 'player', 'vendor']) cpSync(join(root, 'web/assets', folder), join(stage, folder), { recursive: true, filter: (path) => !/page\.(js|css)$/.test(path) });
  for (const file of ['LICENSE', 'web/npm/package.json', 'web/npm/README.md']) cpSync(join(root, file), join(stage, file.replace('web/npm/', '')));
  const options = '--ignoreConfig --allowJs --declaration --emitDeclarationOnly --strict --skipLibCheck --target es2023 --module nodenext --rootDir web/assets'.split(' ');
  execFileSync(join(root, 'node_modules/.bin/tsc'), ['web/assets/player/index.js', ...options, '--outDir', join(stage, 'types')], { cwd: root, stdio: 'inherit' });
  rmSync(join(stage, 'types/vendor'), { recursive: true, force: true });
  mkdirSync(destination, { recursive: true });
  console.log(join(destination, execFileSync('npm', ['pack', '--silent', '--pack-destination', destination], { cwd: stage, encoding: 'utf8' }).trim()));
} finally {
  rmSync(stage, { recursive: true });
}
