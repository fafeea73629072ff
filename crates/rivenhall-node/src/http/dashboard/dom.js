// DOM construction, and updates that keep the existing elements.

// `append` makes a text node of each string, so a name is never parsed as markup.
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const createHtml = (tag, attributes, ...children) =>
  fillElement(document.createElement(tag), attributes, children);

export const createSvg = (tag, attributes, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// A replaced element would lose a click in progress, the keyboard focus and the text selection.
export function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const existing = parent.childNodes[index];
    if (!existing) parent.append(child);
    else if (existing.nodeName !== child.nodeName) existing.replaceWith(child);
    else if (!existing.isEqualNode(child)) updateNode(existing, child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

function updateNode(existing, updated) {
  if (existing instanceof Text) {
    existing.data = updated.data;
    return;
  }
  for (const name of existing.getAttributeNames()) {
    if (!updated.hasAttribute(name)) existing.removeAttribute(name);
  }
  for (const { name, value } of updated.attributes) existing.setAttribute(name, value);
  updateChildren(existing, [...updated.childNodes]);
}
