// Routes `#/SECTION[/NUMBER][?offset=N]` to a page, and keeps that page up to date.

import { RequestError, createPinnedReader, fetchJson } from "./api.js";
import { renderDisputes, renderEvidence } from "./dispute_pages.js";
import { createElement, formatCount } from "./elements.js";
import { createNodeSection, renderOverview } from "./overview_page.js";
import { renderParticipant, renderParticipants } from "./participant_pages.js";
import { renderRound, renderRounds } from "./round_pages.js";

const REFRESH_INTERVAL_MS = 1000;
const ROUTE_PATTERN = /^#\/([a-z]*)(?:\/(\d{1,15}))?(?:\?offset=(\d{1,15}))?$/;
// By section: the page without a number, and the page with one.
const RENDERERS = new Map([
  ["", [renderOverview]],
  ["rounds", [renderRounds, renderRound]],
  ["participants", [renderParticipants, renderParticipant]],
  ["disputes", [renderDisputes, renderEvidence]],
]);

const manifestsByRunId = new Map();
let refreshTimer = null;
let refreshCount = 0;

function parseRoute() {
  const [, section, number, offset] = ROUTE_PATTERN.exec(location.hash || "#/") ?? [];
  const render = RENDERERS.get(section)?.[number ? 1 : 0];
  if (!render) throw new RequestError({ code: "not_found", message: `no page ${location.hash}` });
  return { render, section, number: Number(number), offset: Number(offset ?? 0) };
}

async function loadPage() {
  const { render, section, ...parameters } = parseRoute();
  const status = await fetchJson("status");
  if (!status.is_serving) {
    // Its ledger may be out of date, so only the nodes are shown.
    const errorText = `${status.node_name} is not serving: ${status.waiting_for.message}`;
    return { section, status, errorText, content: createNodeSection(status) };
  }
  if (!manifestsByRunId.has(status.run_id)) {
    manifestsByRunId.set(status.run_id, (await fetchJson("run")).manifest.body);
  }
  const manifest = manifestsByRunId.get(status.run_id);
  const read = createPinnedReader(status.position);
  const content = await render({ read, status, manifest, ...parameters });
  return { section, status, manifest, content };
}

function showError(errorText) {
  const element = document.querySelector("#error");
  element.hidden = !errorText;
  if (element.textContent !== errorText) element.textContent = errorText;
}

/** Replace only the elements that changed, which keeps the selection and focus in the others. */
function updateChildren(current, next) {
  const nextChildren = [...next.childNodes];
  if (current.childNodes.length !== nextChildren.length) {
    current.replaceChildren(...nextChildren);
    return;
  }
  for (const [index, child] of [...current.childNodes].entries()) {
    const nextChild = nextChildren[index];
    if (!child.cloneNode().isEqualNode(nextChild.cloneNode())) child.replaceWith(nextChild);
    else if (!child.isEqualNode(nextChild)) updateChildren(child, nextChild);
  }
}

function showPage({ section, status, manifest, content, errorText = "" }) {
  showError(errorText);
  updateChildren(document.querySelector("main"), createElement("main", {}, content));
  for (const link of document.querySelectorAll("nav a")) {
    link.setAttribute("aria-current", link.hash === `#/${section}`);
  }
  if (manifest) {
    document.title = `${manifest.name} · roundledger`;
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
  if (page) showPage(page);
  else if (error.code === "epoch_superseded") refreshPage();
  else if (error instanceof RequestError) showError(error.message);
  else showError(`The page is out of date, because reading the replica failed: ${error.message}`);
}

document.querySelector("#search").addEventListener("submit", (event) => {
  event.preventDefault();
  const { section, number } = event.target.elements;
  location.hash = `#/${section.value}/${number.valueAsNumber}`;
});
window.addEventListener("hashchange", () => {
  document.querySelector("main").replaceChildren();
  refreshPage();
});
document.addEventListener("visibilitychange", refreshPage);
refreshPage();
