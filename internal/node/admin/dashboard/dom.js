// Creation and update of elements. Strings always become text nodes or attribute values, never markup.

/**
 * @typedef {Node | string | false} Child
 * @typedef {Record<string, string | number>} Attributes
 */

/** @param {Element} element @param {Attributes} attributes @param {(Child | Child[])[]} children */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  element.append(...children.flat().filter((child) => child !== false));
  return element;
}

/** @param {string} tag @param {Attributes} attributes @param {(Child | Child[])[]} children */
export function createHTML(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/** @param {string} tag @param {Attributes} attributes @param {(Child | Child[])[]} children */
export function createSVG(tag, attributes = {}, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/**
 * Makes the children of parent equal to children. It keeps existing nodes, so that focus, selection and animations last.
 * @param {Element} parent @param {Node[]} children
 */
export function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const existing = parent.childNodes[index];
    if (!existing) {
      parent.append(child);
    } else if (existing.nodeName !== child.nodeName) {
      existing.replaceWith(child);
    } else if (existing instanceof Element && child instanceof Element) {
      updateAttributes(existing, child);
      updateChildren(existing, [...child.childNodes]);
    } else if (existing.nodeValue !== child.nodeValue) {
      existing.nodeValue = child.nodeValue;
    }
  });
  [...parent.childNodes].slice(children.length).forEach((child) => child.remove());
}

/**
 * Calls updateChildren, which can reuse a link for another target. Focus then follows the old target within its panel,
 * or moves to the panel if that no longer lists it.
 * @param {Element} parent @param {Node[]} children
 */
export function updateKeepingLinkFocus(parent, children) {
  const focused = document.activeElement;
  const [href, panel] = [focused?.getAttribute("href"), focused?.closest("section")];
  updateChildren(parent, children);
  if (href && panel && document.activeElement?.getAttribute("href") !== href) {
    const link = [...panel.querySelectorAll("a")].find((candidate) => candidate.getAttribute("href") === href);
    (link ?? panel).focus({ preventScroll: true });
  }
}

/** Returns the width for a chart's viewBox at which its text is not scaled down. @param {string} panelID @param {number} maxWidth */
export function measureChartWidth(panelID, maxWidth) {
  return Math.min(document.querySelector(`#${panelID} > .heading`)?.clientWidth ?? maxWidth, maxWidth);
}

/** @param {Element} target @param {Element} source */
function updateAttributes(target, source) {
  target.getAttributeNames().filter((name) => !source.hasAttribute(name)).forEach((name) => target.removeAttribute(name));
  for (const { name, value } of source.attributes) {
    if (target.getAttribute(name) !== value) {
      target.setAttribute(name, value);
    }
  }
}

/** @param {string} id @param {string} title @param {[className: string, label: string][]} legend @param {(Child | Child[])[]} children */
export function renderPanel(id, title, legend, ...children) {
  const keys = legend.map(([className, label]) => createHTML("li", {}, createHTML("i", { class: className }), label));
  const heading = createHTML("div", { class: "heading" }, createHTML("h2", {}, title), createHTML("ul", { class: "legend" }, keys));
  return createHTML("section", { id, class: "panel", tabindex: -1 }, heading, ...children);
}

/** @param {string} text */
export function renderEmpty(text) {
  return createHTML("p", { class: "empty" }, text);
}

/** @param {string} label @param {string} value @param {string} detail */
export function renderTile(label, value, detail) {
  return createHTML("div", { class: "tile" }, createHTML("h2", {}, label), createHTML("strong", {}, value), createHTML("span", {}, detail));
}

/** @param {Child[]} headings @param {Child[][]} rows */
export function renderTable(headings, rows) {
  const head = createHTML("thead", {}, createHTML("tr", {}, headings.map((heading) => createHTML("th", { scope: "col" }, heading))));
  const body = createHTML("tbody", {}, rows.map((row) => createHTML("tr", {}, row.map((cell) => createHTML("td", {}, cell)))));
  return createHTML("div", { class: "scroll" }, createHTML("table", {}, head, body));
}

/** @param {string} name */
export function renderShardLink(name) {
  return createHTML("a", { class: "shard", href: `#${new URLSearchParams({ shard: name })}`, title: name }, name || "(empty name)");
}
