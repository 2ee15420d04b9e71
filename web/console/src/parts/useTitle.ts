import { useEffect } from "preact/hooks";

/** useTitle names the tab for as long as the page is shown. */
export function useTitle(title: string) {
  useEffect(() => {
    document.title = `${title} · Freezeframe`;
    return () => void (document.title = "Freezeframe");
  }, [title]);
}
