// Signs watch tokens with a key that only this back end has. The fleet reads the public half from /jwks.json.
import { createHash, createPrivateKey, createPublicKey, generateKeyPairSync, randomUUID, sign } from 'node:crypto';
import { existsSync, readFileSync, writeFileSync } from 'node:fs';

/** What each plan sells, as the claims of a token. */
export const PLANS = {
  basic: { screens: 1, streams: ['game'], max_layer: 0 },
  family: { screens: 3 },
};

export class Tickets {
  #key;

  /** @param {string} keyFile it is made if it does not exist */
  constructor(keyFile) {
    if (!existsSync(keyFile)) writeFileSync(keyFile, generateKeyPairSync('ed25519').privateKey.export({ type: 'pkcs8', format: 'pem' }), { mode: 0o600 });
    this.#key = createPrivateKey(readFileSync(keyFile));
    const half = createPublicKey(this.#key).export({ format: 'jwk' });
    this.jwks = { keys: [{ ...half, kid: createHash('sha256').update(JSON.stringify(half)).digest('base64url'), alg: 'EdDSA', use: 'sig' }] };
  }

  /**
   * @param {string} account
   * @param {string} broadcast
   * @param {keyof typeof PLANS} plan
   * @param {number} seconds for which it may watch
   */
  issue(account, broadcast, plan, seconds) {
    const until = Math.floor(Date.now() / 1000) + seconds;
    const claims = { action: 'watch-limited', sub: account, broadcast, ...PLANS[plan], until, exp: until, aud: 'video', jti: randomUUID() };
    const signed = [{ alg: 'EdDSA', kid: this.jwks.keys[0].kid }, claims].map((part) => Buffer.from(JSON.stringify(part)).toString('base64url')).join('.');
    return `${signed}.${sign(null, Buffer.from(signed), this.#key).toString('base64url')}`;
  }
}
