// The page of the whole cluster.

import { renderDemand, renderLinks, renderStaging } from "./charts.js";
import { createHTML, renderEmpty, renderPanel, renderShardLink, renderTable, renderTile } from "./dom.js";
import { formatBytes, formatClock, formatCount, formatDayAndClock, formatQuantity, sumBy } from "./format.js";
import { rankShardTotals, renderCapacityRankings, renderSlowReads } from "./rankings.js";
import { orderRegions, renderRegions } from "./regions.js";

/** @import { Overview, Region } from "./api.js" */

const MAX_LISTED_SHARD_COUNT = 8;

/** Returns the contents of the header. @param {Overview} overview */
export function renderSummary(overview) {
  const isHealthy = overview.warning_count === 0;
  const speed = overview.speed === 1 ? "" : ` (replay at ${Math.round(overview.speed)}×)`;
  return [
    createHTML("span", { class: `badge ${isHealthy ? "healthy" : "degraded"}` }, isHealthy ? "Healthy" : formatQuantity(overview.warning_count, "warning")),
    createHTML("span", {}, createHTML("b", {}, formatDayAndClock(overview.time)), speed),
    createHTML("span", {}, "policy ", createHTML("b", {}, overview.policy)),
    createHTML("span", {}, "seen from ", createHTML("b", {}, overview.node)),
  ];
}

/** @param {Region[]} regions */
function renderTiles(regions) {
  const reads = sumBy(regions, (region) => region.requests.reads);
  const forwardedReads = sumBy(regions, (region) => region.requests.forwarded_reads);
  const handoffCount = sumBy(regions.flatMap((region) => Object.values(region.handoff_counts)), (count) => count);
  return createHTML("div", { class: "tiles" },
    renderTile("Shards with a leader", formatCount(sumBy(regions, (region) => region.leader_count)), `${formatBytes(sumBy(regions, (region) => region.replica_bytes))} in replicas`),
    renderTile("Reads per second", formatCount(reads), `${formatCount(sumBy(regions, (region) => region.requests.writes))} writes per second`),
    renderTile("Local reads", reads > 0 ? `${(100 - 100 * forwardedReads / reads).toFixed(1)}%` : "–", `${formatCount(forwardedReads)} forwarded per second`),
    renderTile("Handoffs", formatCount(handoffCount), `and ${formatQuantity(sumBy(regions, (region) => region.failover_count), "failover")} in the last hour`),
    renderTile("Nodes up", `${sumBy(regions, (region) => region.answer_count)} of ${sumBy(regions, (region) => region.node_count)}`, `in ${regions.length} regions`));
}

/** @param {Overview} overview */
export function renderWarnings(overview) {
  const omittedCount = overview.warning_count - overview.warnings.length;
  return createHTML("ul", { id: "warnings" },
    overview.warnings.map((warning) => createHTML("li", {}, createHTML("code", {}, warning.code), warning.message)),
    omittedCount > 0 && createHTML("li", {}, `${omittedCount} more: run sunkv status.`));
}

/** Labels figures that are delayed, or that omit nodes. @param {Overview} overview @param {boolean} isDelayed */
export function renderCoverage(overview, isDelayed) {
  const omissions = overview.regions.filter((region) => region.answer_count < region.node_count)
    .map((region) => `${formatQuantity(region.node_count - region.answer_count, "node")} in ${region.name}`);
  return createHTML("p", { id: "coverage", class: "degraded" },
    omissions.length > 0 && `Partial counts: the cluster's figures and lists omit ${omissions.join(", ")}, from which ${overview.node} has no report. `,
    isDelayed && "Waiting for reports from other nodes. The figures are a few seconds old.");
}

/** @param {Region[]} regions */
function renderHealth(regions) {
  const rows = regions.map((region) => {
    const state = region.answer_count === 0 ? "failed" : region.warning_count > 0 ? "degraded" : "healthy";
    const sizes = [formatCount(region.replica_count), formatBytes(region.replica_bytes), formatBytes(region.retained_bytes)];
    return [region.name, createHTML("span", { class: `badge ${state}`, title: state }, `${region.answer_count}/${region.node_count}`),
      ...sizes.map((size) => region.answer_count === 0 ? "–" : size)];
  });
  return renderPanel("health", "Health", [], renderTable(["Region", "Nodes up", "Replicas", "Data", "Retained"], rows));
}

/** @param {Region[]} regions */
function renderBusiestShards(regions) {
  const rows = rankShardTotals(regions.flatMap((region) =>
    region.busiest_shards.map((entry) => ({ shard: entry.shard, region: region.name, value: entry.reads_per_hour }))));
  return renderPanel("busiest", "Busiest shards", [],
    rows.length === 0 ? renderEmpty("No shard has been read recently.") : renderTable(["Shard", "Read from", "Recent reads"], rows));
}

/** @param {Region[]} regions */
function renderRecentHandoffs(regions) {
  const rows = regions.flatMap((region) => region.recent_handoffs)
    .sort((a, b) => Date.parse(b.at) - Date.parse(a.at)).slice(0, MAX_LISTED_SHARD_COUNT)
    .map((handoff) => [renderShardLink(handoff.shard), `${handoff.from} → ${handoff.to}${handoff.is_failover ? " (failover)" : ""}`, formatClock(handoff.at)]);
  return renderPanel("handoffs", "Latest handoffs", [],
    rows.length === 0 ? renderEmpty("No leader has moved yet.") : renderTable(["Shard", "Leader", "UTC"], rows));
}

/** @param {Overview} overview */
export function renderOverview(overview) {
  const regions = orderRegions(overview);
  return [
    renderTiles(regions),
    createHTML("div", { class: "row" }, renderRegions(regions), renderDemand(overview, regions)),
    createHTML("div", { class: "row" }, renderLinks(overview), renderStaging(overview), renderHealth(regions)),
    createHTML("div", { class: "row" }, renderSlowReads(regions), renderBusiestShards(regions), renderRecentHandoffs(regions)),
    createHTML("div", { class: "row" }, renderCapacityRankings(regions)),
  ];
}
