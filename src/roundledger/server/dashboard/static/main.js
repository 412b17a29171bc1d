// Routes `#/SECTION[/NUMBER][?offset=N or ?last_round=N]` to a page, and keeps that page up to date.

import { RequestError, createPinnedReader, fetchJson, fetchReplicaUrls } from "./api.js";
import { renderDisputes, renderEvidence } from "./dispute_pages.js";
import { createBadge, createElement, formatCount } from "./elements.js";
import { createNodeSection, createSuccessorSection, createWarningSection } from "./health_sections.js";
import { renderOverview } from "./overview_page.js";
import { renderParticipant, renderParticipants } from "./participant_pages.js";
import { renderRankings, renderTeams } from "./ranking_pages.js";
import { renderRound, renderRounds } from "./round_pages.js";
import { restoreView, saveScrollTop, saveView, updateChildren, updateMain } from "./updates.js";

const REFRESH_INTERVAL_MS = 1000;
const RUN_REFRESH_INTERVAL_MS = 60_000;
const ROUTE_PATTERN = /^#\/([a-z]*)(?:\/(\d{1,15}))?\/?(?:\?(offset|last_round)=(\d{1,15}))?$/;
// By section: the page without a number, and the page with one.
const RENDERERS = new Map([
  ["", [renderOverview]],
  ["rounds", [renderRounds, renderRound]],
  ["participants", [renderParticipants, renderParticipant]],
  ["rankings", [renderRankings]],
  ["teams", [renderTeams]],
  ["disputes", [renderDisputes, renderEvidence]],
]);
const TITLES = new Map([
  ["", ["Overview"]],
  ["rounds", ["Rounds", "Round #"]],
  ["participants", ["Participants", "Participant #"]],
  ["rankings", ["Rankings"]],
  ["teams", ["Teams"]],
  ["disputes", ["Disputes", "Evidence #"]],
]);

const main = document.querySelector("main");
let run = null;
let replicaUrls = null;
let nodeName = null;
// When the content of the current view was read. Null while the view is empty.
let readTime = null;
// Why the latest read failed, if it did.
let staleError = null;
let viewId = null;
let viewHash = null;
let refreshTimer = null;
let refreshCount = 0;

function parseRoute() {
  const [, section, number, name, value] = ROUTE_PATTERN.exec(location.hash || "#/") ?? [];
  const render = RENDERERS.get(section)?.[number ? 1 : 0];
  if (!render) throw new RequestError({ code: "not_found", message: `no page ${location.hash}` });
  const offset = name === "offset" ? Number(value) : 0;
  const lastRound = name === "last_round" ? Number(value) : null;
  return { render, section, number: Number(number), offset, lastRound };
}

async function loadPage() {
  const { render, section, ...parameters } = parseRoute();
  replicaUrls ??= await fetchReplicaUrls();
  const status = await fetchJson("status");
  if (!status.is_serving) {
    // Its ledger may be out of date, so only the nodes are shown.
    const errorText = `${status.node_name} is not serving: ${status.waiting_for.message}`;
    const content = [createWarningSection(status), createNodeSection(status)];
    return { section, status, errorText, content };
  }
  const cacheKey = [status.run_id, ...status.nodes.map((node) => node.node_name)].join();
  if (run?.cacheKey !== cacheKey || performance.now() > run.expiryMs) {
    const expiryMs = performance.now() + RUN_REFRESH_INTERVAL_MS;
    run = { ...(await fetchJson("run")), cacheKey, expiryMs };
  }
  const manifest = run.manifest.body;
  const read = createPinnedReader(status.position);
  const sections = await render({ read, status, manifest, ...parameters });
  const content = [createSuccessorSection(status), sections];
  return { section, number: parameters.number, status, manifest, content };
}

function createReplicaLinks() {
  const links = Object.entries(run?.node_urls ?? replicaUrls ?? {})
    .filter(([name, url]) => name.startsWith("replica") && url.startsWith("http"))
    .filter(([name]) => name !== nodeName)
    .map(([, url]) => [" ", createElement("a", { href: `${url}/${location.hash}` }, url)]);
  return links.length > 0 && [" Other replicas:", links];
}

function showError(...content) {
  const element = document.querySelector("#error");
  updateChildren(element, createElement("p", {}, content));
  element.hidden = !element.hasChildNodes();
}

function markPageStale(error) {
  staleError = error;
  const age = readTime ? `It shows the run at ${readTime.toLocaleTimeString()}.` : "";
  const cause = `reading the replica failed (${error.message})`;
  showError(`The page is out of date, because ${cause}. ${age}`, createReplicaLinks());
  main.classList.add("stale");
  for (const badge of main.querySelectorAll('[aria-label="Nodes"] .badge, .badge.online')) {
    badge.replaceWith(createBadge("unknown"));
  }
}

/** A rollback can remove what the page has shown so far. */
function showMissingPage(error) {
  main.replaceChildren();
  readTime = null;
  document.title = "Not found · roundledger";
  showError(error.message);
}

function showPage({ section, number, status, manifest, content, errorText = "" }) {
  [readTime, nodeName] = [new Date(), status.node_name];
  showError(errorText && [`${errorText}.`, createReplicaLinks()]);
  main.classList.remove("stale");
  updateMain(main, createElement("main", {}, content), `${status.run_id} ${status.position.epoch}`);
  for (const link of document.querySelectorAll("nav a")) {
    link.setAttribute("aria-current", link.hash === `#/${section}`);
  }
  if (manifest) {
    const title = TITLES.get(section)[Number.isNaN(number) ? 0 : 1].replace("#", number);
    document.title = `${title} · ${manifest.name} · roundledger`;
    document.querySelector("#run-name").textContent = manifest.name;
  }
  const { epoch, log_index: logIndex } = status.position;
  const source = ` · ${status.node_name}, epoch ${epoch}, log index ${formatCount(logIndex)}`;
  const footer = createElement("footer", {}, `Run ${status.run_id}`, source);
  updateChildren(document.querySelector("footer"), footer);
}

async function refreshPage() {
  clearTimeout(refreshTimer);
  const refreshNumber = ++refreshCount;
  const [{ value: page, reason: error }] = await Promise.allSettled([loadPage()]);
  if (refreshNumber !== refreshCount) return;
  if (!document.hidden) refreshTimer = setTimeout(refreshPage, REFRESH_INTERVAL_MS);
  staleError = null;
  if (page) showPage(page);
  else if (error.code === "epoch_superseded") refreshPage();
  else if (["not_found", "invalid"].includes(error.code)) showMissingPage(error);
  else markPageStale(error);
}

function openView() {
  // A link to the current page clears the state of its history entry.
  if (location.hash === viewHash && !history.state) history.replaceState(viewId, "");
  viewHash = location.hash;
  if (viewId) saveView(viewId, main, readTime);
  if (!history.state) history.replaceState(Math.random().toString(36), "");
  viewId = history.state;
  readTime = restoreView(viewId, main);
  if (staleError) markPageStale(staleError);
  refreshPage();
}

document.querySelector("#search").addEventListener("submit", (event) => {
  event.preventDefault();
  const { section, number } = event.target.elements;
  location.hash = `#/${section.value}/${number.valueAsNumber}`;
});
window.addEventListener("popstate", openView);
window.addEventListener("pagehide", () => saveScrollTop(viewId));
document.addEventListener("visibilitychange", refreshPage);
history.scrollRestoration = "manual";
openView();
