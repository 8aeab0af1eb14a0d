// What a page's script does first. The box office's pages use it too.

const STYLE_AGAIN_AFTER_MS = 3_000;

/** Removes what the HTML shows in case the script is lost, and makes up for a lost style sheet. */
export function takeOverPage(): void {
  document.getElementById("loading")?.remove();
  needStyle();
}

/** A browser asks for a style sheet only once. A script runs after that has come or failed. */
function needStyle(): void {
  if (getComputedStyle(document.documentElement).getPropertyValue("--is-styled")) return;
  setTimeout(() => {
    const link = document.querySelector<HTMLLinkElement>("link[rel=stylesheet]")!;
    const again = link.cloneNode() as HTMLLinkElement;
    again.onerror = needStyle;
    link.replaceWith(again);
  }, STYLE_AGAIN_AFTER_MS);
}
