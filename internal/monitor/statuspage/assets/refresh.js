// Updates <main> from a newly rendered one at a fixed interval. While the node does not answer,
// <body> has the class "offline", so that a stale "done" is never shown as current.
const intervalMs = Number(document.body.dataset.refreshMs);
const timeoutMs = Number(document.body.dataset.timeoutMs);

// Makes current equal to next. Unchanged nodes stay, and so do a selection and the focus within them.
function updateNode(current, next) {
  if (current.isEqualNode(next)) return;
  if (!current.cloneNode().isEqualNode(next.cloneNode())) return current.replaceWith(next);
  const children = [...current.childNodes];
  const nextChildren = [...next.childNodes];
  children.forEach((child, index) => (index < nextChildren.length ? updateNode(child, nextChildren[index]) : child.remove()));
  current.append(...nextChildren.slice(children.length));
}

async function refreshPage() {
  const controller = new AbortController();
  const timer = setTimeout(() => controller.abort(), timeoutMs);
  try {
    const response = await fetch(location.href, { signal: controller.signal });
    if (!response.ok) throw new Error(`HTTP status ${response.status}`);
    const next = new DOMParser().parseFromString(await response.text(), "text/html").querySelector("main");
    updateNode(document.querySelector("main"), next);
    document.body.classList.remove("offline");
  } catch {
    document.body.classList.add("offline");
  } finally {
    clearTimeout(timer);
    document.body.classList.toggle("paused", document.hidden);
  }
}

async function runRefreshLoop() {
  if (!document.hidden) await refreshPage();
  setTimeout(runRefreshLoop, intervalMs);
}

// A phone that is unlocked shows the old state until the next refresh has finished.
document.addEventListener("visibilitychange", () => document.body.classList.add("paused"));
setTimeout(runRefreshLoop, intervalMs);
