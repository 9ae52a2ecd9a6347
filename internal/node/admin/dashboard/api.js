// The replies of the admin API. Package internal/adminapi documents each field.

/**
 * @typedef {{code: string, message: string}} Warning
 * @typedef {{count: number, bytes: number, late_count: number, late_bytes: number}} DueCopies
 * @typedef {{start: string, actual_reads: number[], forecast_reads: number[]}} DemandSeries
 * @typedef {{shard_count: number, remaining_bytes: number, blocked_shard_count: number, late_shard_count: number, estimated_seconds: number}} Backlog
 * @typedef {{shard: string, cause?: string, value: number}} RankedShard
 *
 * @typedef {object} Region
 * @property {string} name
 * @property {number} node_count
 * @property {number} answer_count
 * @property {number} warning_count
 * @property {number} leader_count
 * @property {number} read_lease_count
 * @property {number} replica_count
 * @property {number} replica_bytes
 * @property {number} retained_bytes
 * @property {Record<string, number>} round_trip_ms
 * @property {Record<string, Record<string, number>>} sent_mbit_s
 * @property {Backlog} staging
 * @property {{reads: number, forwarded_reads: number, writes: number}} requests
 * @property {DemandSeries} demand
 * @property {{shard: string, reads_per_hour: number}[]} busiest_shards
 * @property {{shard: string, from: string, to: string, at: string, is_failover?: boolean}[]} recent_handoffs
 * @property {Record<string, number>} handoff_counts
 * @property {number} failover_count
 * @property {DueCopies[]} due_copies
 * @property {{slow_reads: RankedShard[], writes: RankedShard[], sizes: RankedShard[]}} rankings
 * @property {{node: string, used_share: number, available_bytes: number}[]} fullest_nodes
 *
 * @typedef {object} Overview
 * @property {string} node
 * @property {string} region
 * @property {string} time
 * @property {number} speed
 * @property {number} refresh_seconds
 * @property {string} policy
 * @property {number} link_mbit_s
 * @property {Region[]} regions
 * @property {Warning[]} warnings
 * @property {number} warning_count
 *
 * @typedef {object} RegionForecast
 * @property {string} region
 * @property {string} start
 * @property {number[] | null} presence
 * @property {number[] | null} reads_per_hour
 * @property {string} [last_request]
 * @property {number} live_reads_per_hour
 * @property {number} live_writes_per_hour
 *
 * @typedef {object} Shard
 * @property {string} name
 * @property {number} size_bytes
 * @property {string} leader_region
 * @property {string[]} reader_regions
 * @property {string[]} voter_regions
 * @property {string[]} learner_regions
 * @property {string[]} cache_regions
 * @property {string[]} retained_regions
 * @property {string[]} allowed_regions
 * @property {string[]} voter_nodes
 * @property {string[]} lost_voter_nodes
 * @property {string} home_region
 * @property {{leader: string} | null} pin
 * @property {boolean} is_settled
 * @property {boolean} is_loading
 * @property {{operation: string, cause: string}[]} blocked
 * @property {{handoff_count: number, failover_count: number}} last_hour
 * @property {Record<string, number>} recent_reads
 * @property {{at: string, leader_region: string, reader_regions: string[]} | null} next_move
 * @property {string} reason
 * @property {number} handoff_count
 * @property {number} voter_change_count
 * @property {number} learner_change_count
 * @property {RegionForecast[]} forecast
 * @property {{region: string, start: string, end: string, reads_per_hour: number}[]} hints
 * @property {number} hint_count
 */

const REQUEST_TIMEOUT_MS = 15_000;

/** A failed request. statusCode is 0 if there was no reply. */
export class RequestError extends Error {
  /** @param {number} statusCode @param {string} message */
  constructor(statusCode, message) {
    super(message);
    this.statusCode = statusCode;
  }
}

/** @param {string} path */
async function fetchJSON(path) {
  // The base omits credentials in the page's URL, which fetch refuses.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { cache: "no-store", signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) }).catch(() => {
    throw new RequestError(0, `The node at ${location.host} does not answer. Every other node serves this dashboard too.`);
  });
  if (response.status === 401) {
    throw new RequestError(401, "The admin password is missing or wrong. Reload the page to enter it.");
  }
  const body = await response.json();
  if (!response.ok) {
    throw new RequestError(response.status, body.error);
  }
  return body;
}

/** @returns {Promise<Overview>} */
export function fetchOverview() {
  return fetchJSON("v1/overview");
}

/** @param {string} name @returns {Promise<Shard>} */
export function fetchShard(name) {
  return fetchJSON(`v1/shard?${new URLSearchParams({ name })}`);
}

/** Requests a resource that needs the node's event loop, but no other node. @returns {Promise<unknown>} */
export function fetchNodeStats() {
  return fetchJSON("v1/stats");
}
