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
  return site.is_voter ? "voter" : site.is_standby ? `standby of ${site.region}` : "joining";
}

function renderTable(id, rows, emptyText = "None") {
  const table = document.getElementById(id);
  if (rows.length === 0) {
    const cell = createCell(emptyText, "empty");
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
  const sumField = (field) => reports.reduce((sum, report) => sum + report[field], 0);
  tiles.commits(sumField("client_commits_per_second"));
  tiles.replays(sumField("client_replays_per_second"));
  tiles.aborts(sumField("client_aborts_per_second"));
  tiles.latency(Math.max(0, ...reports.map((report) => report.commit_p99_millis)));
  tiles.statements(sumField("statements_per_second"));
}

function renderSummary(text, className) {
  Object.assign(document.getElementById("summary"), { textContent: text, className });
}

function describeState(site) {
  return `${site.name} is ${site.state.replace("_", " ")}`;
}

function describeCluster(status, activeCount) {
  const others = status.sites.filter((site) => site.id !== status.id);
  if (status.state === "cut_off") {
    const names = others.filter((site) => site.state === "unreachable").map((site) => site.name);
    return `${describeState(status)} from the majority: it refuses updates, and serves only stale reads. `
      + `The sites that it does not reach may be working: ${names.join(", ")}.`;
  }
  return [
    describeState(status) + (status.state === "active" ? "" : ", so use another site"),
    ...others.filter((site) => site.state !== "active").map(describeState),
    `${activeCount} of ${status.sites.length} sites are active, in view ${status.view}.`,
  ].join(". ");
}

function renderStatus(status) {
  const activeCount = status.sites.filter((site) => site.state === "active").length;
  document.title = `Ordo: ${status.name}`;
  renderSummary(
    describeCluster(status, activeCount),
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
  renderWarnings(status);
}

function renderWarnings(status) {
  const siteNamesByWarning = new Map();
  for (const site of status.sites) {
    for (const warning of (site.id === status.id ? status.warnings : site.report?.warnings) ?? []) {
      siteNamesByWarning.set(warning, [...siteNamesByWarning.get(warning) ?? [], site.name]);
    }
  }
  document.getElementById("warning-section").hidden = siteNamesByWarning.size === 0;
  renderTable("warnings", [...siteNamesByWarning].map(([warning, names]) => [createCell(warning), createCell(names.join(", "))]));
}

function renderHotRows(rows) {
  document.getElementById("login").hidden = rows.every((row) => row.key_text !== "");
  renderTable("hot-rows", rows.slice(0, MAX_LIST_ROWS).map((row) => [
    createCell(row.table_name, "name"),
    createCell(row.key_text, "name"),
    createNumberCell(row.replay_count),
    createNumberCell(row.abort_count + row.early_abort_count),
  ]));
}

async function fetchJson(path) {
  // Unlike the document's URL, the location has no credentials, which fetch refuses.
  const response = await fetch(new URL(path, location.href), { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS) });
  if (!response.ok) {
    throw new Error(`HTTP ${response.status}`);
  }
  return response.json();
}

async function pollStatus() {
  try {
    renderStatus(await fetchJson("status"));
    // Naming the rows may read a stalled disk, which must not hide the status.
    await fetchJson("hot-rows").then(renderHotRows, (error) => renderTable("hot-rows", [], `Unknown (${error.message})`));
    document.body.classList.remove("stale");
  } catch (error) {
    renderSummary(`This site does not answer (${error.message}). The values below are out of date.`, "failed");
    document.body.classList.add("stale");
  }
  setTimeout(pollStatus, POLL_INTERVAL_MILLIS);
}

pollStatus();
