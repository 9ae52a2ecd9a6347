// The page of one shard.

import { createHTML, createSVG, renderEmpty, renderPanel, renderTable, renderTile } from "./dom.js";
import { HOUR_MS, formatBytes, formatClock, formatCount, formatDayAndClock, formatQuantity } from "./format.js";
import { orderRegions } from "./regions.js";

/** @import { Overview, RegionForecast, Shard } from "./api.js" */

/** @param {Shard} shard @param {string} region @returns {[className: string, label: string]} */
function findRole(shard, region) {
  if (shard.leader_region === region) return ["leader", "leader"];
  if (shard.reader_regions.includes(region)) return ["reader", `read lease, ${shard.voter_regions.includes(region) ? "voter" : "learner"}`];
  if (shard.cache_regions.includes(region)) return ["reader", "read lease, cache"];
  if (shard.voter_regions.includes(region)) return ["", "voter"];
  if (shard.learner_regions.includes(region)) return ["", "learner"];
  if (shard.retained_regions.includes(region)) return ["", "retained copy"];
  return ["none", shard.allowed_regions.length > 0 && !shard.allowed_regions.includes(region) ? "not allowed" : "no copy"];
}

/** @param {RegionForecast | undefined} forecast */
function renderPresence(forecast) {
  if (!forecast?.presence) {
    return createHTML("span", { class: "detail" }, "no forecast");
  }
  const pitch = 100 / forecast.presence.length;
  return createSVG("svg", { class: "presence" }, forecast.presence.map((presence, hour) =>
    createSVG("rect", { x: `${hour * pitch}%`, width: `${pitch * 0.92}%`, height: "100%", rx: 2, "fill-opacity": 0.07 + 0.93 * presence },
      createSVG("title", {}, `${formatClock(Date.parse(forecast.start) + hour * HOUR_MS)} UTC: ${Math.round(presence * 100)}% likely, ` +
        `${formatCount(forecast.reads_per_hour?.[hour] ?? 0)} reads expected`))));
}

/** @param {Overview} overview @param {Shard} shard */
function renderPlacement(overview, shard) {
  const rows = orderRegions(overview).map(({ name }) => {
    const [className, role] = findRole(shard, name);
    const forecast = shard.forecast.find((entry) => entry.region === name);
    const reads = name in shard.recent_reads ? formatCount(shard.recent_reads[name]) : "–";
    return [name, createHTML("span", { class: `badge ${className}` }, role), reads, renderPresence(forecast)];
  });
  const start = Date.parse(shard.forecast[0]?.start ?? overview.time);
  const axis = createSVG("svg", { class: "hours" }, [0, 3, 6, 9, 12, 15, 18, 21].map((hour) =>
    createSVG("text", { class: "detail", x: `${100 * hour / 24}%`, y: 12 }, formatClock(start + hour * HOUR_MS))));
  return renderPanel("placement", "Placement and forecast", [["forecast-area", "probability that users are at work, next 24 hours (UTC)"]],
    renderTable(["Region", "Role", "Recent reads", axis], rows));
}

/** @param {Shard} shard */
function renderReasons(shard) {
  const move = shard.next_move;
  const readers = move?.reader_regions.length ? `read leases in ${move.reader_regions.join(", ")}` : "no read lease";
  return renderPanel("reasons", "Why it is here", [], createHTML("ul", { class: "reasons" },
    shard.reason.split("; ").map((clause) => createHTML("li", {}, clause)),
    shard.allowed_regions.length > 0 && createHTML("li", {}, `it is restricted to ${shard.allowed_regions.join(", ")}`),
    shard.lost_voter_nodes.length > 0 && createHTML("li", { class: "failed" }, `lost voters must be rebuilt: ${shard.lost_voter_nodes.join(", ")}`),
    !shard.pin && createHTML("li", {}, `of its daily move limits, the planner has used ${formatQuantity(shard.handoff_count, "handoff")}, ` +
      `${formatQuantity(shard.voter_change_count, "voter change")} and ${formatQuantity(shard.learner_change_count, "learner change")}`),
    createHTML("li", {}, move
      ? `next move, ${formatDayAndClock(move.at)}: leader in ${move.leader_region}, ${readers}`
      : "no move is expected within a day")));
}

/** @param {Shard} shard */
function renderHints(shard) {
  /** @param {string} time */
  const formatTime = (time) => `${time.slice(0, 10)} ${formatClock(time)}`;
  const rows = shard.hints.map((hint) =>
    [hint.region, formatTime(hint.start), formatTime(hint.end), hint.reads_per_hour > 0 ? formatCount(hint.reads_per_hour) : "the shard's peak rate"]);
  return renderPanel("hints", rows.length < shard.hint_count ? `First ${rows.length} of ${shard.hint_count} hints` : "Hints", [],
    renderTable(["Region", "Start (UTC)", "End (UTC)", "Reads per hour"], rows));
}

/** @param {string} name @param {string} state */
function renderTitle(name, state) {
  return createHTML("div", { class: "title" }, createHTML("a", { href: "#" }, "← Cluster"), createHTML("h1", { class: "shard" }, name),
    state !== "" && createHTML("span", { class: `badge ${state === "settled" ? "healthy" : state === "unavailable" ? "failed" : "degraded"}` }, state));
}

/** @param {Overview} overview @param {Shard} shard */
export function renderShard(overview, shard) {
  return [
    renderTitle(shard.name, shard.is_loading ? "being restored" : shard.blocked[0]?.cause ?? (shard.is_settled ? "settled" : "moving")),
    createHTML("div", { class: "tiles" },
      renderTile("Leader", shard.leader_region, shard.pin ? `pinned to ${shard.pin.leader}` : `created in ${shard.home_region}`),
      renderTile("Read leases", formatCount(shard.reader_regions.length), shard.reader_regions.join(", ") || "besides the leader"),
      renderTile("Size", formatBytes(shard.size_bytes), `on ${shard.voter_nodes.join(", ")}`),
      renderTile("Handoffs", formatCount(shard.last_hour.handoff_count), `and ${formatQuantity(shard.last_hour.failover_count, "failover")} in the last hour`)),
    renderReasons(shard),
    renderPlacement(overview, shard),
    ...(shard.hint_count > 0 ? [renderHints(shard)] : []),
  ];
}

/** @param {string} name */
export function renderMissingShard(name) {
  return [renderTitle(name, ""), renderEmpty("No shard has this name. A key's shard is the text between its braces: acme for {acme}greeting.")];
}

/** @param {string} name @param {string} cause */
export function renderUnavailableShard(name, cause) {
  /** @param {string} subcommand */
  const renderCommand = (subcommand) =>
    createHTML("code", { class: "shard" }, `sunkv shard ${subcommand} ${name.startsWith("-") ? "-- " : ""}'${name.replaceAll("'", "'\\''")}'`);
  return [
    renderTitle(name, "unavailable"),
    renderPanel("next-steps", "This node gets no answer for this name", [],
      createHTML("ol", { class: "reasons" },
        createHTML("li", {}, "Wait a few seconds for an election, which needs two of its three voters."),
        createHTML("li", {}, "Check the spelling. During an outage, a name that no shard has can look the same. ", renderCommand("copies"), " lists the copies that this node can reach."),
        createHTML("li", {}, "Open this page on a node of another region. If the shard answers there, only a link is down."),
        createHTML("li", {}, "Bring back the nodes and links that the warnings name. The shard then resumes with all its data.")),
      createHTML("p", { class: "detail shard" }, cause && `Last error: ${cause}`)),
  ];
}
