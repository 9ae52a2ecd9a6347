// Repeated requests for one resource of the admin API.

import { RequestError } from "./api.js";

const RETRY_MS = 2000;
/** A request without a reply for this long marks the last value as stale. */
const OVERDUE_MS = 2000;

/** @template T */
export class Poller {
  /** The last reply. @type {T | undefined} */
  value;
  /** The failure of the last request, if it failed. @type {RequestError | undefined} */
  error;
  /** Whether the current request has had no reply for OVERDUE_MS. */
  isOverdue = false;
  /** Only the latest request may change the state or schedule the next one. */
  #latestRequestID = 0;
  #timer = 0;

  /** @param {() => Promise<T>} fetchValue @param {() => number} getIntervalMs @param {() => void} onChange */
  constructor(fetchValue, getIntervalMs, onChange) {
    this.fetchValue = fetchValue;
    this.getIntervalMs = getIntervalMs;
    this.onChange = onChange;
  }

  stopPolling() {
    this.#latestRequestID++;
    clearTimeout(this.#timer);
  }

  async startPolling() {
    this.stopPolling();
    const requestID = this.#latestRequestID;
    if (document.hidden) {
      return;
    }
    this.#timer = setTimeout(() => {
      this.isOverdue = true;
      this.onChange();
    }, OVERDUE_MS);
    const [result] = await Promise.allSettled([this.fetchValue()]);
    if (requestID !== this.#latestRequestID) {
      return;
    }
    clearTimeout(this.#timer);
    this.isOverdue = false;
    if (result.status === "fulfilled") {
      [this.value, this.error] = [result.value, undefined];
    } else {
      this.error = result.reason instanceof RequestError ? result.reason : new RequestError(0, String(result.reason));
    }
    // Repeating a request with a refused password would open the browser's prompt again.
    if (this.error?.statusCode !== 401) {
      this.#timer = setTimeout(() => this.startPolling(), this.error ? RETRY_MS : this.getIntervalMs());
    }
    this.onChange();
  }
}
