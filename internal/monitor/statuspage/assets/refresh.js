// Replaces <main> with a newly rendered one at a fixed interval. While the node does not answer,
// <body> has the class "offline", so that a stale "done" is never shown as current.
const intervalMs = Number(document.body.dataset.refreshMs);
const timeoutMs = Number(document.body.dataset.timeoutMs);
const isDriverPage = document.body.classList.contains("drive");

async function refreshPage() {
  const controller = new AbortController();
  const timer = setTimeout(() => controller.abort(), timeoutMs);
  try {
    const response = await fetch(location.href, { signal: controller.signal });
    if (!response.ok) throw new Error(`HTTP status ${response.status}`);
    const next = new DOMParser().parseFromString(await response.text(), "text/html").querySelector("main");
    const current = document.querySelector("main");
    // Replacing the dashboard would discard a selection that the operator is about to copy.
    if (!current.isEqualNode(next) && (isDriverPage || getSelection().isCollapsed)) current.replaceWith(next);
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
