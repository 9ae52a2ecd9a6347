// Routing and rendering. The fragment #shard=NAME selects a shard's page, and any other the overview.

import { fetchNodeStats, fetchOverview, fetchShard } from "./api.js";
import { renderEmpty, updateChildren, updateKeepingLinkFocus } from "./dom.js";
import { renderCoverage, renderOverview, renderSummary, renderWarnings } from "./overview.js";
import { Poller } from "./poller.js";
import { renderMissingShard, renderShard, renderUnavailableShard } from "./shard.js";

/** @import { Overview, Shard } from "./api.js" */

const MIN_REFRESH_MS = 1000;

/** @param {string} id */
const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
const getShardName = () => new URLSearchParams(location.hash.slice(1)).get("shard") || null;
/** @returns {number} */
const getRefreshMs = () => Math.max(MIN_REFRESH_MS, (overviewPoller.value?.refresh_seconds ?? 0) * 1000);

// The two poll independently, so that a shard without a leader does not delay the cluster's warnings.
const overviewPoller = new Poller(fetchOverview, getRefreshMs, renderPage);
// An overview also waits for other regions, so only this poller shows whether the node itself answers.
const nodePoller = new Poller(fetchNodeStats, getRefreshMs, renderPage);
/** @type {Poller<Shard> | undefined} */
let shardPoller;

/** @param {Overview} overview */
function renderContent(overview) {
  const name = getShardName();
  if (name === null || !shardPoller) {
    return renderOverview(overview);
  }
  const { value, error, isOverdue } = shardPoller;
  if (error?.statusCode === 404 || error?.statusCode === 400) {
    return renderMissingShard(name);
  }
  const isNodeAnswering = !overviewPoller.error && !nodePoller.isOverdue;
  if (error?.statusCode || (isOverdue && isNodeAnswering)) {
    return renderUnavailableShard(name, error?.message ?? "");
  }
  return value ? renderShard(overview, value) : [renderEmpty("Loading…")];
}

/** Shows message above the page, whose last data stays visible but dimmed. An empty message clears it. @param {string} message */
function showError(message) {
  updateChildren(getElement("error"), [new Text(message)]);
  getElement("error").hidden = message === "";
  document.body.classList.toggle("stale", message !== "");
}

function renderPage() {
  const { value: overview, error, isOverdue } = overviewPoller;
  showError(error?.message ?? (nodePoller.isOverdue ? `The node at ${location.host} has not answered yet, so this page is not current.` : ""));
  if (overview) {
    updateChildren(getElement("summary"), renderSummary(overview));
    updateKeepingLinkFocus(getElement("page"), [renderWarnings(overview), renderCoverage(overview, isOverdue && !nodePoller.isOverdue), ...renderContent(overview)]);
  }
}

function followFragment() {
  const name = getShardName();
  shardPoller?.stopPolling();
  shardPoller = name === null ? undefined : new Poller(() => fetchShard(name), getRefreshMs, renderPage);
  shardPoller?.startPolling();
  getElement("page").replaceChildren(renderEmpty("Loading…"));
  renderPage();
}

getElement("search").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = String(new URLSearchParams({ shard: /** @type {HTMLInputElement} */ (getElement("shard-name")).value }));
});
window.addEventListener("hashchange", followFragment);
document.addEventListener("visibilitychange", () => [overviewPoller, nodePoller, shardPoller].forEach((poller) => poller?.startPolling()));
// Charts are drawn for the width of their panels, which is known only after a layout.
new ResizeObserver(() => requestAnimationFrame(renderPage)).observe(getElement("page"));
followFragment();
overviewPoller.startPolling();
nodePoller.startPolling();
