import js from '@eslint/js';
import globals from 'globals';

// Users' text stays text: nothing may turn a string into markup.
const markup = ['innerHTML', 'outerHTML', 'insertAdjacentHTML'].map((property) => ({ property }));

export default [
  { ignores: ['dist', 'reports', '.tools', 'web/assets/vendor'] },
  js.configs.recommended,
  {
    languageOptions: { globals: globals.browser },
    rules: {
      eqeqeq: 'error',
      'no-var': 'error',
      'prefer-const': 'error',
      'no-eval': 'error',
      'no-restricted-properties': ['error', ...markup],
      'max-lines': ['error', 300],
    },
  },
  { files: ['e2e/**', 'examples/**', 'web/test/**', 'web/npm/**', '**/testdata/**'], languageOptions: { globals: globals.node } },
];
