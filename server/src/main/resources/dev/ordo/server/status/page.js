// Polls /status and renders it. All values are set as text, never as markup.
"use strict";

const POLL_INTERVAL_MILLIS = 1000;
const REQUEST_TIMEOUT_MILLIS = 3000;
const HISTORY_LENGTH = 120;
const MAX_LIST_ROWS = 8;
const FAILED_STATES = new Set(["unreachable", "cut_off", "disk_failed", "removed"]);
const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

function formatNumber(value) {
  return value === undefined ? "–" : value.toLocaleString("en-US", { maximumFractionDigits: value < 10 ? 1 : 0 });
}

function createCell(text, className = "") {
  const cell = document.createElement("td");
  cell.textContent = text;
  cell.className = className;
  return cell;
}

function createNumberCell(value) {
  return createCell(formatNumber(value), "number");
}

function getStateClass(state) {
  if (state === "active") {
    return "healthy";
  }
  return FAILED_STATES.has(state) ? "failed" : "degraded";
}

function getRole(site) {
  if (site.is_sequencer) {
    return "sequencer";
  }
  return site.is_voter ? "voter" : "joining";
}

function renderTable(id, rows) {
  const table = document.getElementById(id);
  if (rows.length === 0) {
    const cell = createCell("None", "empty");
    cell.colSpan = table.tHead.rows[0].cells.length;
    rows = [[cell]];
  }
  table.tBodies[0].replaceChildren();
  rows.forEach((cells) => table.tBodies[0].insertRow().append(...cells));
}

/** Adds a number and a chart to the tile `id`, and returns the function that appends a value. */
function createTile(id) {
  const output = document.createElement("output");
  const chart = document.createElementNS(SVG_NAMESPACE, "svg");
  const line = document.createElementNS(SVG_NAMESPACE, "polyline");
  chart.setAttribute("viewBox", `0 -0.05 ${HISTORY_LENGTH - 1} 1.1`);
  chart.setAttribute("preserveAspectRatio", "none");
  chart.append(line);
  document.getElementById(id).append(output, chart);
  let history = [];
  return (value) => {
    history = [...history, value].slice(-HISTORY_LENGTH);
    const maximum = Math.max(1, ...history);
    const startIndex = HISTORY_LENGTH - history.length;
    output.textContent = formatNumber(value);
    line.setAttribute("points", history.map((sample, index) => `${startIndex + index},${1 - sample / maximum}`).join(" "));
  };
}

const tiles = Object.fromEntries(["commits", "latency", "statements", "replays", "aborts"].map((id) => [id, createTile(id)]));

function renderTiles(status) {
  const reports = status.sites.flatMap((site) => site.report ?? []);
  // Every site applies every transaction, so the rates of one site are the cluster's.
  const local = status.sites.find((site) => site.id === status.id)?.report;
  tiles.commits(local?.commits_per_second ?? 0);
  tiles.replays(local?.replays_per_second ?? 0);
  tiles.aborts(local?.aborts_per_second ?? 0);
  tiles.latency(Math.max(0, ...reports.map((report) => report.commit_p99_millis)));
  tiles.statements(reports.reduce((sum, report) => sum + report.statements_per_second, 0));
}

function renderSummary(text, className) {
  Object.assign(document.getElementById("summary"), { textContent: text, className });
}

function renderStatus(status) {
  const activeCount = status.sites.filter((site) => site.state === "active").length;
  document.title = `Ordo: ${status.name}`;
  renderSummary(
    `${status.name} is ${status.state.replace("_", " ")}. ${activeCount} of ${status.sites.length} sites are active, in view ${status.view}.`,
    status.state === "active" && activeCount < status.sites.length ? "degraded" : getStateClass(status.state));
  renderTiles(status);
  renderTable("sites", status.sites.map((site) => [
    createNumberCell(site.id),
    createCell(site.name),
    createCell(site.state.replace("_", " "), getStateClass(site.state)),
    createCell(getRole(site)),
    createNumberCell(site.applied_seqno),
    createNumberCell(site.lag),
    createNumberCell(site.round_trip_millis || undefined),
    createNumberCell(site.report?.connection_count),
    createNumberCell(site.report?.statements_per_second),
    createNumberCell(site.report?.commit_p50_millis || undefined),
    createNumberCell(site.report?.commit_p99_millis || undefined),
    createCell(site.report?.detail ?? (site.relay_id ? `relayed by site ${site.relay_id}` : "")),
  ]));
  renderTable("views", status.recent_views.slice(-MAX_LIST_ROWS).reverse().map((change) =>
    [createNumberCell(change.view), createNumberCell(change.seqno), createCell(change.description)]));
}

function renderHotRows(rows) {
  document.getElementById("login").hidden = rows.every((row) => row.key_text !== "");
  renderTable("hot-rows", rows.slice(0, MAX_LIST_ROWS).map((row) => [
    createCell(row.table_name),
    createCell(row.key_text),
    createNumberCell(row.replay_count),
    createNumberCell(row.abort_count + row.early_abort_count),
  ]));
}

async function fetchJson(path) {
  // Unlike the document's URL, the location has no credentials, which fetch refuses.
  const response = await fetch(new URL(path, location.href), { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS) });
  return response.json();
}

async function pollStatus() {
  try {
    renderStatus(await fetchJson("status"));
    // Naming the rows may read a stalled disk, which must not hide the status.
    renderHotRows(await fetchJson("hot-rows").catch(() => []));
    document.body.classList.remove("stale");
  } catch (error) {
    renderSummary(`This site does not answer (${error.message}). The values below are out of date.`, "failed");
    document.body.classList.add("stale");
  }
  setTimeout(pollStatus, POLL_INTERVAL_MILLIS);
}

pollStatus();
