// Building blocks of the pages. Strings only ever become text nodes or attribute values.

import { RequestError } from "./api.js";

export const PAGE_SIZE = 50;
export const NO_VALUE = "–";

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat(Infinity).filter((child) => child || child === 0));
  return element;
}

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return fillElement(element, attributes, children);
}

export const formatCount = (count) => count.toLocaleString("en-US");
export const formatName = (identifier) => identifier.replaceAll("_", " ");
export const formatLoss = (micronats) =>
  micronats === null ? NO_VALUE : (micronats / 1e6).toFixed(3);

export function formatDuration(durationMs) {
  const units = { d: 86_400_000, h: 3_600_000, min: 60_000 };
  const isUsable = ([, unitMs]) => durationMs >= 2 * unitMs;
  const [unit, unitMs] = Object.entries(units).find(isUsable) ?? ["s", 1000];
  return `${Math.floor(durationMs / unitMs)} ${unit}`;
}

/** Return the width in pixels of the content of a section that spans the page. */
export const getContentWidth = () => Math.min(document.documentElement.clientWidth - 70, 1240);

export function createShare(value, max) {
  if (max === 0) return NO_VALUE;
  // Rounded down, so that 100% means all.
  return [createElement("progress", { value, max }), `${Math.floor((100 * value) / max)}%`];
}

export const createLink = (path, ...label) => createElement("a", { href: `#/${path}` }, label);
export const createRoundLink = (number) => createLink(`rounds/${number}`, number);
export const createParticipantLink = (index) => createLink(`participants/${index}`, index);
export const createNote = (...content) => createElement("span", { class: "muted" }, content);
export const createProse = (text) => createElement("div", { class: "prose" }, text);
export const createInlineList = (...items) => createElement("span", { class: "inline" }, items);
/** A volunteer's text. Its direction and its stacked accents stay within the element. */
export const createUserText = (text) => (text ? createElement("bdi", {}, text) : NO_VALUE);
export const createCode = (text) => (text ? createElement("code", {}, text) : NO_VALUE);

export function createBadge(state, className = state) {
  return createElement("span", { class: `badge ${className}` }, formatName(state));
}

export function createSpread(left, right) {
  return createElement("div", { class: "spread" }, left, right);
}

export function createSection(title, { aside = null, width = "" }, ...content) {
  const heading = createSpread(createElement("h2", {}, title), aside);
  return createElement("section", { class: width, "aria-label": title }, heading, content);
}

/** `columns` maps each heading to a function that returns its cell. The first identifies a row. */
export function createTable(rows, emptyText, columns) {
  if (rows.length === 0) return createNote(emptyText);
  const createRow = (tag, contents) => {
    const cells = contents.map((content) => createElement(tag, {}, content));
    const firstText = document.createTreeWalker(cells[0], NodeFilter.SHOW_TEXT).nextNode();
    return createElement("tr", { "data-key": firstText.data }, cells);
  };
  const createCells = (row) => Object.values(columns).map((createCell) => createCell(row));
  return createElement(
    "table",
    {},
    createElement("thead", {}, createRow("th", Object.keys(columns))),
    createElement(
      "tbody",
      {},
      rows.map((row) => createRow("td", createCells(row))),
    ),
  );
}

export function createDetails(valuesByLabel) {
  const items = Object.entries(valuesByLabel).map(([label, value]) => [
    createElement("dt", {}, label),
    createElement("dd", {}, value),
  ]);
  return createElement("dl", {}, items);
}

/** A page beyond the end must not claim that the list is empty. */
export function checkOffset(offset, totalCount, itemsName) {
  if (offset === 0 || offset < totalCount) return;
  const message = `offset=${offset} is beyond the ${formatCount(totalCount)} ${itemsName}`;
  throw new RequestError({ code: "not_found", message });
}

/** Return links that set the `offset` parameter of `path` to the neighbouring pages. */
export function createPager(path, offset, totalCount, pageSize = PAGE_SIZE) {
  if (offset === 0 && totalCount <= pageSize) return null;
  const pageNumber = Math.floor(offset / pageSize) + 1;
  return createInlineList(
    offset > 0 && createLink(`${path}?offset=${Math.max(0, offset - pageSize)}`, "Previous"),
    createNote(`page ${pageNumber} of ${formatCount(Math.ceil(totalCount / pageSize))}`),
    offset + pageSize < totalCount && createLink(`${path}?offset=${offset + pageSize}`, "Next"),
  );
}
