import { useCallback, useEffect, useLayoutEffect, useState } from "preact/hooks";
import { requestJSON, signIn } from "./api/request";
import type { SignInState } from "./api/types";
import { useAction } from "./api/useAction";
import { useLoad } from "./api/useLoad";
import { Desk } from "./Desk";
import { CustomerPage } from "./pages/CustomerPage";
import { Refused } from "./parts/Refused";
import { forgetLink, fromProvider, SignIn, sessionURL } from "./SignIn";

const customerToken = () => new URLSearchParams(location.hash.slice(1)).get("view");

/** The tabs of one console share its cookie, so none may go on showing a verdict, or a name, after another has signed out or in. */
const otherTabs = new BroadcastChannel(`freezeframe ${location.pathname}`);

export function App() {
  const [token, setToken] = useState(customerToken);
  useLayoutEffect(() => {
    const follow = () => setToken(customerToken());
    addEventListener("hashchange", follow);
    return () => removeEventListener("hashchange", follow);
  }, []);
  if (token === null) return <Console />;
  return (
    <main class="customer">
      <CustomerPage key={token} token={token} />
    </main>
  );
}

function Console() {
  const [changed, setChanged] = useState<SignInState>();
  const first = useLoad<SignInState>(changed ? undefined : sessionURL);
  const [expired, setExpired] = useState(false);
  const adopt = useCallback((next: SignInState) => {
    if (!next.signed_in) {
      history.replaceState(null, "", location.pathname);
      forgetLink();
    }
    setChanged(next);
    setExpired(false);
  }, []);
  const state = changed ?? first.data;
  const change = (next: SignInState) => {
    adopt(next);
    otherTabs.postMessage(next);
  };
  const signOut = useAction(async () => {
    change(await requestJSON<SignInState>(sessionURL, { method: "DELETE" }));
  });
  useEffect(() => {
    const expire = () => setExpired(true);
    signIn.addEventListener("expired", expire);
    return () => signIn.removeEventListener("expired", expire);
  }, []);
  useEffect(() => {
    const follow = (event: MessageEvent<SignInState>) => adopt(event.data);
    otherTabs.addEventListener("message", follow);
    return () => otherTabs.removeEventListener("message", follow);
  }, [adopt]);
  useEffect(() => {
    if (fromProvider && first.data?.signed_in) otherTabs.postMessage(first.data);
  }, [first.data]);

  const signedIn = state?.signed_in && !expired;
  return (
    <>
      <header class="top">
        <a class="brand" href="#">
          <img src="icon.svg" alt="" width="22" height="22" />
          Freezeframe
        </a>
        {/* While the cluster cannot say whether there is a sign-in, the browser may well hold one. */}
        {(signedIn ?? first.refusal) && (
          <p class="who">
            <bdi>{state?.name}</bdi>
            <button class="link" onClick={signOut.run}>
              Sign out
            </button>
          </p>
        )}
      </header>
      <main>
        <Refused refusal={first.refusal} retryAt={first.retryAt} retry={first.retry} />
        <Refused refusal={signOut.refusal} retry={signOut.run} effect="You are still signed in." />
        {state?.revocation_owed && (
          <p class="notice warn" role="status">
            You are signed out in this browser. The cluster has not recorded it yet, so a copy of this sign-in could
            still work until it has.
          </p>
        )}
        {signedIn && <Desk examples={state.examples ?? []} />}
        {state && !signedIn && <SignIn oidc={state.oidc} expired={expired} onChange={change} />}
      </main>
    </>
  );
}
