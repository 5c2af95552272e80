// These say that one node cannot help. Any other reason holds for the whole fleet.
const LOCAL = ['unreachable', 'unfed', 'draining', 'unavailable', 'busy', 'rate-limited'];
/** These say that the edges can take no viewer now. */
export const NO_ROOM = ['full', 'queued', 'measuring'];
const PASSING = [...LOCAL, ...NO_ROOM, 'not-live', 'door-busy', 'offline', 'no-connection', 'no-picture', 'link-too-thin', 'packet-loss'];
const DENIALS = ['unauthorized', 'forbidden', 'revoked', 'by-operator', 'time-up', 'too-many-screens'];

/** Why a request failed: a server's stable `reason`, "unreachable" if no server answered, or one that the player gives itself. */
export class Refusal extends Error {
  /** Whether the token was refused only for its age. */
  expired = false;
  /** What the edges have run out of, if that is the cause. */
  limit = '';
  /** Beside `queued`: about how long it will take to be admitted. */
  waitMs = 0;
  /** Whether the token was refused only because its start has not come. */
  early = false;
  /** Whether the network itself failed the request, which a server that is only slow does not cause. */
  unrouted = false;

  /**
   * @param {string} reason
   * @param {string} detail
   * @param {number} [retryAfterMs]
   */
  constructor(reason, detail, retryAfterMs = 0) {
    super(detail);
    this.name = 'Refusal';
    this.reason = reason;
    this.retryAfterMs = retryAfterMs;
  }

  /**
   * Reads an RFC 9457 body. Anything else came from a proxy, and counts as a node that cannot help.
   * @param {Response} response
   */
  static async read(response) {
    const problem = await response.json().catch(() => null);
    const seconds = Number(response.headers.get('Retry-After')) || 0;
    const refusal = new Refusal(problem?.reason ?? 'unavailable', problem?.detail ?? `HTTP ${response.status}`, seconds * 1000);
    refusal.expired = problem?.expired === true;
    refusal.limit = problem?.limit ?? '';
    refusal.waitMs = Math.max(Number(problem?.wait_ms) || 0, 0);
    // Retry-After counts whole seconds. A crowd that kept to it would come back in bursts.
    if (refusal.waitMs > 0) refusal.retryAfterMs = Math.min(refusal.retryAfterMs, refusal.waitMs);
    refusal.early = problem?.early === true;
    return refusal;
  }

  /**
   * Files an error of the browser's own under `reason`.
   * @param {unknown} error
   * @param {string} reason
   */
  static from(error, reason) {
    return error instanceof Refusal ? error : Object.assign(new Refusal(reason, String(error)), { unrouted: reason === 'unreachable' && error instanceof TypeError });
  }

  /** Whether another front door might say yes. */
  get local() {
    return LOCAL.includes(this.reason);
  }

  /** Whether it takes another token. */
  get denied() {
    return DENIALS.includes(this.reason);
  }

  /** Whether asking again later might help. */
  get passing() {
    return this.retryAfterMs > 0 || PASSING.includes(this.reason);
  }
}
