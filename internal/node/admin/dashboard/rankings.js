// The top lists of shards and nodes.

import { createHTML, renderEmpty, renderPanel, renderShardLink, renderTable } from "./dom.js";
import { formatBytes, formatCount } from "./format.js";

/** @import { Region } from "./api.js" */
/** @import { Child } from "./dom.js" */

const MAX_ROW_COUNT = 8;
/** Each region gets its own rows, so that a busy one does not hide the slow reads of another. */
const MAX_SLOW_ROWS_PER_REGION = 3;

/** @type {Record<string, string>} */
const CAUSE_DESCRIPTIONS = {
  local: "slow command, disk or CPU",
  cache: "slow command or CPU",
  write_wait: "waited for a write in flight",
  forwarded: "served by another node of the region",
  remote: "not served in the region",
  failed: "ended with an error",
};

/** @param {Region[]} regions @param {keyof Region["rankings"]} ranking @param {number} maxCountPerRegion */
function listEntries(regions, ranking, maxCountPerRegion = MAX_ROW_COUNT) {
  return regions.flatMap((region) => region.rankings[ranking].slice(0, maxCountPerRegion).map((entry) => ({ ...entry, region: region.name })))
    .sort((a, b) => b.value - a.value);
}

/**
 * Ranks shards by the sum of their values in all regions, and names those regions by falling value.
 * @param {{shard: string, region: string, value: number}[]} entries
 */
export function rankShardTotals(entries) {
  /** @type {Map<string, {regions: Set<string>, total: number}>} */
  const totals = new Map();
  for (const { shard, region, value } of [...entries].sort((a, b) => b.value - a.value)) {
    const sum = totals.get(shard) ?? { regions: new Set(), total: 0 };
    totals.set(shard, { regions: sum.regions.add(region), total: sum.total + value });
  }
  return [...totals].sort(([, a], [, b]) => b.total - a.total).slice(0, MAX_ROW_COUNT)
    .map(([shard, { regions, total }]) => [renderShardLink(shard), [...regions].join(", "), formatCount(total)]);
}

/** @param {string} id @param {string} title @param {string} emptyText @param {string[]} headings @param {Child[][]} rows */
function renderRanking(id, title, emptyText, headings, rows) {
  return renderPanel(id, title, [], rows.length === 0 ? renderEmpty(emptyText) : renderTable(headings, rows));
}

/** @param {Region[]} regions */
export function renderSlowReads(regions) {
  const rows = listEntries(regions, "slow_reads", MAX_SLOW_ROWS_PER_REGION).map(({ shard, region, cause = "", value }) =>
    [renderShardLink(shard), region, createHTML("span", {}, createHTML("b", {}, cause), `: ${CAUSE_DESCRIPTIONS[cause]}`), formatCount(value)]);
  return renderRanking("slow-reads", `Reads over 10 ms, last minute, top ${MAX_SLOW_ROWS_PER_REGION} per region`, "No slow read was reported.", ["Shard", "Read from", "Cause", "Reads"], rows);
}

/** @param {Region[]} regions */
export function renderCapacityRankings(regions) {
  const writeRows = rankShardTotals(listEntries(regions, "writes"));
  const sizeRows = listEntries(regions, "sizes").filter((entry, index, entries) => entries.findIndex((other) => other.shard === entry.shard) === index)
    .slice(0, MAX_ROW_COUNT).map((entry) => [renderShardLink(entry.shard), formatBytes(entry.value)]);
  const diskRows = regions.flatMap((region) => region.fullest_nodes).sort((a, b) => b.used_share - a.used_share)
    .slice(0, MAX_ROW_COUNT).map((disk) => [disk.node, `${Math.round(100 * disk.used_share)}%`, formatBytes(disk.available_bytes)]);
  return [
    renderRanking("most-written", "Most writes, last minute", "No write was reported.", ["Shard", "Written from", "Writes"], writeRows),
    renderRanking("largest", "Largest shards", "No shard with data was reported.", ["Shard", "Size"], sizeRows),
    renderRanking("fullest", "Fullest nodes", "No disk has been measured yet.", ["Node", "Disk used", "Available"], diskRows),
  ];
}
