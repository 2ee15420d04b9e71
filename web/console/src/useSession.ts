import { useCallback, useEffect, useLayoutEffect, useState } from "preact/hooks";
import { dropHistory, outdateHistory } from "./address";
import { signIn } from "./api/request";
import type { SignInState } from "./api/types";
import { useLoad } from "./api/useLoad";
import { forgetLink, fromProvider, sessionURL } from "./SignIn";
import { forgetTab } from "./TicketBox";

/** The tabs of one console share its cookie, so none may go on showing a verdict, or a name, after another has signed out or in. */
const otherTabs = new BroadcastChannel(`freezeframe ${location.pathname}`);
type News = SignInState | "leaving";

/**
 * Only a server can take the sign-in's cookie away, and this page's may be down when the agent leaves. A second cookie stays
 * until one has, and no tab shows anything meanwhile, also after a reload. Like the first, it reaches every port of this host.
 */
const leavingCookie = "freezeframe_leaving=1";
/** This outlasts any sign-in. */
const leavingSeconds = 30 * 86_400;
const isLeaving = () => document.cookie.split("; ").includes(leavingCookie);
function markLeaving(leaving: boolean) {
  document.cookie = `${leavingCookie}; Path=/; SameSite=Strict; Max-Age=${leaving ? leavingSeconds : 0}`;
}
/** The other tabs leave the request to the one in which Sign out was pressed, unless that takes this long. */
const otherTabWaitMs = 5000;
/** Nodes on one host share the cookie, but a tab at another port hears nothing on the channel. So each tab asks this often. */
const recheckMs = 5000;

/** useSession is who is signed in, the same in all tabs. */
export function useSession() {
  const [changed, setChanged] = useState<SignInState>();
  const [expired, setExpired] = useState(false);
  const [leaving, setLeaving] = useState(() => (isLeaving() ? { waitMs: 0 } : undefined));
  const first = useLoad<SignInState>(changed || leaving ? undefined : sessionURL);
  const signingOut = useLoad<SignInState>(leaving && sessionURL, {
    urgent: true,
    gather: async (ask) => {
      await new Promise((resolve) => setTimeout(resolve, leaving?.waitMs));
      // A tab at another port may have ended the sign-in meanwhile, and the next agent's must stay.
      const next = await ask<SignInState>(sessionURL, { method: isLeaving() ? "DELETE" : "GET" });
      change(next);
      return next;
    },
  });

  useLoad<SignInState>((changed ?? first.data)?.signed_in && !leaving && !expired ? sessionURL : undefined, {
    seed: changed ?? first.data,
    urgent: true,
    refreshMs: () => recheckMs,
    gather: async (ask) => {
      if (isLeaving()) signOut();
      const now = await ask<SignInState>(sessionURL);
      if (!now.signed_in) setExpired(true);
      return now;
    },
  });

  const hear = useCallback((news: News, waitMs = 0) => {
    setLeaving(news === "leaving" ? { waitMs } : undefined);
    setChanged(news === "leaving" ? undefined : news);
    setExpired(false);
  }, []);
  const tell = (news: News) => {
    hear(news);
    otherTabs.postMessage(news);
  };
  const change = (next: SignInState) => {
    markLeaving(false);
    tell(next);
  };
  const signOut = () => {
    markLeaving(true);
    tell("leaving");
  };

  // This runs once the ticket box has gone, and has put its draft by. A page that opens on another port's sign-out has a history too.
  useLayoutEffect(() => {
    if (!leaving) return;
    outdateHistory();
    void dropHistory();
    forgetLink();
    forgetTab();
  }, [leaving]);
  useEffect(() => {
    const expire = () => setExpired(true);
    signIn.addEventListener("expired", expire);
    return () => signIn.removeEventListener("expired", expire);
  }, []);
  useEffect(() => {
    const follow = (event: MessageEvent<News>) => hear(event.data, otherTabWaitMs);
    otherTabs.addEventListener("message", follow);
    return () => otherTabs.removeEventListener("message", follow);
  }, [hear]);
  useEffect(() => {
    if (fromProvider && first.data?.signed_in) otherTabs.postMessage(first.data);
  }, [first.data]);

  return { state: changed ?? first.data, first, expired, signingOut: leaving && signingOut, change, signOut };
}
