// Making elements, and putting them on the page. Text only ever becomes text nodes, so a job's data cannot be markup.

const SVG = "http://www.w3.org/2000/svg";

export const byId = (id) => document.getElementById(id);

/** `html("td.number", { title }, ...children)`. The attributes are optional, and false children are left out. */
export const html = (name, ...rest) => make((tag) => document.createElement(tag), name, rest);
export const svg = (name, ...rest) => make((tag) => document.createElementNS(SVG, tag), name, rest);

function make(create, name, rest) {
  const [tag, ...classes] = name.split(".");
  const { style, is, ...attributes } = rest[0]?.constructor === Object ? rest.shift() : {};
  const element = create(tag);
  element.classList.add(...classes, ...[is].filter(Boolean));
  for (const [key, value] of Object.entries(attributes)) element.setAttribute(key, value);
  if (style) element.style.cssText = style;
  element.append(...present(rest));
  return element;
}

const present = (children) => children.flat(Infinity).filter((child) => child || child === 0);

/** Makes `parent` hold these children, changing only what differs, so that focus, selections and clicks survive. */
export function show(parent, ...children) {
  const wanted = present(children).map((child) => (child instanceof Node ? child : new Text(child)));
  const held = [...parent.childNodes];
  wanted.forEach((node, index) => (held[index] ? mend(held[index], node) : parent.append(node)));
  held.slice(wanted.length).forEach((node) => node.remove());
}

function mend(held, wanted) {
  if (held.isEqualNode(wanted)) return;
  if (held.nodeName !== wanted.nodeName || held instanceof Text) return held.replaceWith(wanted);
  for (const name of held.getAttributeNames()) if (!wanted.hasAttribute(name)) held.removeAttribute(name);
  for (const { name, value } of wanted.attributes) {
    // The page's security policy refuses the attribute, and allows the property.
    if (name === "style") held.style.cssText = value;
    else held.setAttribute(name, value);
  }
  show(held, ...wanted.childNodes);
}

/** `columns` maps each heading to a function from an item to its cell. A heading that starts with # is of numbers. */
export function table(columns, items, attributesOf = () => ({})) {
  const cell = (tag, heading, content) => html(tag, { is: heading.startsWith("#") && "number" }, content);
  const entries = Object.entries(columns);
  const row = (item) => html("tr", attributesOf(item), entries.map(([heading, of]) => cell("td", heading, of(item))));
  const head = html("tr", entries.map(([heading]) => cell("th", heading, heading.replace("#", ""))));
  return html("table", html("thead", head), html("tbody", items.map(row)));
}

export const bar = (percent, kind) => html("span.bar", html("span", { is: kind, style: `width: ${percent}%` }));
export const meter = (percent, kind) => html("span.meter", bar(percent, kind), html("span", `${percent}%`));
export const aside = (words) => html("p.aside", words);
/** Gives each part an element that stays, so that no button is replaced under the pointer when an earlier part comes or goes. */
export const places = (tag, parts) => parts.map((part) => html(tag, part));
