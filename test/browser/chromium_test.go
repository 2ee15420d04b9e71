package browser_test

import (
	"cmp"
	"context"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/systeminfo"
	"github.com/chromedp/cdproto/target"
	"github.com/chromedp/chromedp"
)

type chromium struct{ ctx context.Context }

func startChromium(t *testing.T) chromium {
	path, err := exec.LookPath(cmp.Or(os.Getenv("CHROMIUM"), "chromium"))
	if err != nil {
		t.Fatalf("install Chromium, or name it in $CHROMIUM: %v", err)
	}
	options := []chromedp.ExecAllocatorOption{
		chromedp.ExecPath(path),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
		chromedp.Flag("disable-features", "WebRtcHideLocalIpsWithMdns,MediaRouter"),
		chromedp.Flag("autoplay-policy", "no-user-gesture-required"),
		chromedp.WindowSize(400, 300),
		chromedp.WSURLReadTimeout(patience),
	}
	for _, name := range []string{
		"headless", "disable-gpu", "disable-quic", "disable-dev-shm-usage", "no-first-run", "mute-audio",
		"disable-background-networking", "disable-component-update", "disable-sync", "disable-extensions",
		"use-fake-device-for-media-stream", "use-fake-ui-for-media-stream", "allow-loopback-in-peer-connection",
	} {
		options = append(options, chromedp.Flag(name, true))
	}
	allocator, free := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(free)
	ctx, quit := chromedp.NewContext(allocator)
	t.Cleanup(quit)
	check(t, chromedp.Do(ctx))
	return chromium{ctx}
}

func (c chromium) open(t *testing.T, url string) window {
	ctx, cancel := chromedp.NewContext(c.ctx)
	t.Cleanup(cancel)
	check(t, chromedp.Do(ctx, chromedp.Navigate(url)))
	return chromiumWindow{t, ctx}
}

type chromiumWindow struct {
	t   *testing.T
	ctx context.Context
}

func (w chromiumWindow) evaluate(script string) (string, error) {
	ctx, cancel := context.WithTimeout(w.ctx, patience)
	defer cancel()
	return chromedp.Run(ctx, chromedp.Evaluate[string](script, chromedp.EvalAwaitPromise))
}

// close does not leave it to chromedp.Cancel, which gives the browser only a few seconds.
func (w chromiumWindow) close() error {
	ctx, cancel := context.WithTimeout(w.ctx, patience)
	defer cancel()
	_, err := chromedp.CallBrowser(ctx, target.CloseTarget, target.CloseTargetParams{TargetID: chromedp.FromContext(ctx).Target.TargetID})
	return err
}

func (w chromiumWindow) reload() error { return chromedp.Do(w.ctx, chromedp.Reload()) }

func (w chromiumWindow) minimize(on bool) {
	found, err := chromedp.Call(w.ctx, browser.GetWindowForTarget, browser.GetWindowForTargetParams{})
	check(w.t, err)
	state := map[bool]browser.WindowState{true: browser.WindowStateMinimized, false: browser.WindowStateNormal}[on]
	_, err = chromedp.Call(w.ctx, browser.SetWindowBounds, browser.SetWindowBoundsParams{WindowID: found.WindowID, Bounds: &browser.Bounds{WindowState: state}})
	check(w.t, err)
}

// starve lets the pages of the window's browser run for only a small part of the time.
func (w chromiumWindow) starve(length time.Duration) {
	const stopped, running = 700 * time.Millisecond, 30 * time.Millisecond
	renderers := w.renderers()
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(running) {
		renderers.stall(stopped)
	}
}

// renderers are the processes of a browser's pages, with their encoders and decoders.
type renderers []int

func (w chromiumWindow) renderers() (pids renderers) {
	info, err := chromedp.CallBrowser(w.ctx, systeminfo.GetProcessInfo, cdp.Empty{})
	check(w.t, err)
	for _, process := range info.ProcessInfo {
		if process.Type == "renderer" && process.ID > 0 {
			pids = append(pids, int(process.ID))
		}
	}
	return pids
}

// stall stops them. The browser's network process runs on, as a kernel would.
func (pids renderers) stall(length time.Duration) {
	signal := func(s syscall.Signal) {
		for _, pid := range pids {
			_ = syscall.Kill(pid, s) // a spare renderer may have ended
		}
	}
	signal(syscall.SIGSTOP)
	time.Sleep(length)
	signal(syscall.SIGCONT)
}
