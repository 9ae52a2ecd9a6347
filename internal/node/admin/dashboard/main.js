// Routing and polling. The fragment #shard=NAME selects a shard's page, and any other the overview.

import { RequestError, fetchOverview, fetchShard } from "./api.js";
import { renderEmpty, updateChildren } from "./dom.js";
import { renderOverview, renderSummary } from "./overview.js";
import { renderMissingShard, renderShard } from "./shard.js";

const MIN_REFRESH_MS = 1000;
const RETRY_MS = 2000;

/** @param {string} id */
const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** Only the latest call of refreshPage may change the page or schedule the next one. */
let latestRefreshID = 0;
let refreshTimer = 0;

/** @param {import("./api.js").Overview} overview */
async function loadPage(overview) {
  const name = new URLSearchParams(location.hash.slice(1)).get("shard");
  if (name === null) {
    return renderOverview(overview);
  }
  try {
    return renderShard(overview, await fetchShard(name));
  } catch (error) {
    if (error instanceof RequestError && error.statusCode === 404) {
      return renderMissingShard(name);
    }
    throw error;
  }
}

/** Shows message above the page, whose last data stays visible but dimmed. An empty message clears it. @param {string} message */
function showError(message) {
  getElement("error").textContent = message;
  getElement("error").hidden = message === "";
  document.body.classList.toggle("stale", message !== "");
}

async function refreshPage() {
  const refreshID = ++latestRefreshID;
  clearTimeout(refreshTimer);
  if (document.hidden) {
    return;
  }
  try {
    const overview = await fetchOverview();
    const page = await loadPage(overview);
    if (refreshID === latestRefreshID) {
      updateChildren(getElement("summary"), renderSummary(overview));
      updateChildren(getElement("page"), page);
      showError("");
      refreshTimer = setTimeout(refreshPage, Math.max(MIN_REFRESH_MS, overview.refresh_seconds * 1000));
    }
  } catch (error) {
    if (refreshID !== latestRefreshID) {
      return;
    }
    showError(error instanceof Error ? error.message : String(error));
    // Repeating a request with a refused password would open the browser's prompt again.
    if (!(error instanceof RequestError && error.statusCode === 401)) {
      refreshTimer = setTimeout(refreshPage, RETRY_MS);
    }
  }
}

getElement("search").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = String(new URLSearchParams({ shard: /** @type {HTMLInputElement} */ (getElement("shard-name")).value }));
});
window.addEventListener("hashchange", () => {
  getElement("page").replaceChildren(renderEmpty("Loading…"));
  refreshPage();
});
document.addEventListener("visibilitychange", refreshPage);
refreshPage();
