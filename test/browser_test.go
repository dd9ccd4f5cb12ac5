package test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"courier/internal/cli/clitest"
	"courier/internal/config"
)

// browser is a tab of headless Chromium.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T) browser {
	t.Helper()
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skipf("the test needs Chromium: %v", err)
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU,
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"), chromedp.WSURLReadTimeout(clitest.Timeout))
	allocator, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(allocator)
	t.Cleanup(closeTab)
	return browser{t, ctx}
}

func runInBrowser[T any](b browser, action chromedp.Action[T]) T {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, action)
	requireSuccess(b.t, err)
	return result
}

// waitForText returns the visible text once it contains expected. It never reloads the page.
func (b browser) waitForText(expected string) (text string) {
	b.t.Helper()
	clitest.WaitUntil(b.t, fmt.Sprintf("the page shows %q", expected), func() bool {
		text = runInBrowser(b, chromedp.Evaluate[string]("document.body.innerText"))
		return strings.Contains(text, expected)
	})
	return text
}

// waitForElement waits until the visible text of the element that selector names contains each of expected.
// Consecutive whitespace counts as one space.
func (b browser) waitForElement(selector string, expected ...string) {
	b.t.Helper()
	for _, part := range expected {
		clitest.WaitUntil(b.t, fmt.Sprintf("%s shows %q", selector, part), func() bool {
			text := runInBrowser(b, chromedp.Evaluate[string](fmt.Sprintf(`document.querySelector(%q)?.innerText ?? ""`, selector)))
			return strings.Contains(strings.Join(strings.Fields(text), " "), part)
		})
	}
}

// checkLayout checks the page at phone and desktop width. If COURIER_TEST_SCREENSHOTS names a
// directory, it saves screenshots there.
func (b browser) checkLayout(name string) {
	b.t.Helper()
	for _, width := range []int64{360, 1280} {
		runInBrowser(b, chromedp.EmulateViewport(width, 720))
		if contentWidth := runInBrowser(b, chromedp.Evaluate[int64]("document.documentElement.scrollWidth")); contentWidth > width {
			b.t.Errorf("%s is %d px wide in a viewport of %d px", name, contentWidth, width)
		}
		if directory := os.Getenv("COURIER_TEST_SCREENSHOTS"); directory != "" {
			image := runInBrowser(b, chromedp.FullScreenshot(100))
			requireSuccess(b.t, os.WriteFile(filepath.Join(directory, fmt.Sprintf("%s-%d.png", name, width)), image, 0o644))
		}
	}
	const listForeignResources = `performance.getEntriesByType("resource").map(entry => entry.name).filter(url => !url.startsWith(location.origin))`
	if urls := runInBrowser(b, chromedp.Evaluate[[]string](listForeignResources)); len(urls) > 0 {
		b.t.Errorf("%s loads %q from other hosts", name, urls)
	}
}

func TestPagesFollowADeliveryInChromium(t *testing.T) {
	t.Parallel()
	tab := startBrowser(t)
	station, relay, base := startChain(t)
	markupName := `<img src=x onerror=alert(1)>` + strings.Repeat("w", 100)
	station.Send(clitest.WriteRandomFile(t, filepath.Join(t.TempDir(), markupName), 30_000_000))

	runInBrowser(tab, chromedp.Navigate(station.GetStatus().StatusURL))
	checkContains(t, tab.waitForText("Files at risk"), markupName, "0/16")
	tab.checkLayout("station")
	runInBrowser(tab, chromedp.Evaluate[bool](`getSelection().selectAllChildren(document.querySelector("h1")), true`))
	station.Send(clitest.WriteRandomFile(t, filepath.Join(t.TempDir(), "notes.txt"), 1000))
	tab.waitForText("notes.txt")
	if selection := runInBrowser(tab, chromedp.Evaluate[string]("getSelection().toString()")); selection != station.Name {
		t.Errorf("selection after an update = %q, expected %q", selection, station.Name)
	}

	runInBrowser(tab, chromedp.Navigate(station.GetStatus().StatusURL+"files"))
	checkContains(t, tab.waitForText("Files by day"), "2 files")
	tab.checkLayout("days")
	runInBrowser(tab, chromedp.SendKeys("input[name=q]", "onerror\r"))
	runInBrowser(tab, chromedp.WaitVisible("#files"))
	if text := tab.waitForText("the station, which has not sent enough pieces"); !strings.Contains(text, markupName) || strings.Contains(text, "notes.txt") {
		t.Errorf("the search shows %q, expected only %q", text, markupName)
	}
	tab.checkLayout("search")

	runInBrowser(tab, chromedp.Navigate(relay.GetStatus().StatusURL+"drive"))
	tab.waitForText("Not connected")
	removeLimit := startThrottledContact(t, station, relay)
	checkContains(t, tab.waitForText(" left"), "Stay if you can")
	tab.checkLayout("drive-transferring")
	removeLimit()
	tab.waitForText("Done")
	tab.checkLayout("drive-done")
	relay.Kill()
	if text := tab.waitForText("No answer"); strings.Contains(text, "Done") {
		t.Errorf("the page of a stopped relay still shows %q", text)
	}

	runInBrowser(tab, chromedp.Navigate(relay.Start().GetStatus().StatusURL))
	if text := tab.waitForText("17 pieces"); !strings.Contains(text, "in_transit") {
		t.Errorf("the restarted relay shows %q, expected its files to be in transit", text)
	}
	tab.checkLayout("relay")

	runInBrowser(tab, chromedp.Navigate(base.GetStatus().StatusURL))
	relay.Visit(base)
	clitest.WaitUntil(t, "the latency chart has a bar", func() bool {
		return runInBrowser(tab, chromedp.Evaluate[bool](`document.querySelector(".bars.secondary").getBBox().height > 0`))
	})
	tab.checkLayout("base")
	for _, name := range []string{"stations", "fleet"} {
		runInBrowser(tab, chromedp.Navigate(base.GetStatus().StatusURL+name))
		runInBrowser(tab, chromedp.SendKeys("input[name=q]", "STAT\r"))
		tab.waitForElement("#"+name, "station")
		tab.checkLayout(name)
	}
}

func TestBasePagesShowUploadsPushesAndGrowingFilesInChromium(t *testing.T) {
	const secret = "hunter2-of-the-truck"
	p := startPushFleet(t)
	tab := startBrowser(t)
	p.base.Stop()
	p.base.Configure(func(settings *config.Config) {
		settings.DeliveryHook = []string{"sh", "-c", `[ "$COURIER_PATH" = uploaded.jpg ]`}
	}).Start()
	dayFile, err := os.Create(filepath.Join(t.TempDir(), "NZ.WIZ.10.HHZ.D.2027.005"))
	requireSuccess(t, err)
	defer dayFile.Close()
	p.station.Stop()
	p.station.Configure(func(settings *config.Config) {
		settings.Watches = []config.Watch{{Directory: filepath.Dir(dayFile.Name()), Prefix: "sds", SettleTime: &config.Duration{Duration: 5 * time.Second}}}
	}).Start()
	ctx, stopWriter := context.WithCancel(t.Context())
	defer stopWriter()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			_, _ = dayFile.Write(make([]byte, 4096)) // After an error, the page shows no readable bytes.
		}
	}()
	p.station.Send(p.writeSource("uploaded.jpg", "1"), p.writeSource("backlog.jpg", "2"))
	p.runPush("config", "push", "--to", "truck", p.writeSource("patch.toml", "inbox_hook = ['/absent/"+secret+"']"))
	p.runPush("push", "--to", "all", p.writeSource("calibration.csv", "1"))
	clitest.WaitUntil(t, "the base has the start of the growing file", func() bool {
		p.runRoundTrip()
		files := p.base.ListFiles("sds")
		return len(files) > 0 && files[len(files)-1].Readable != nil
	})
	p.runPush("push", "--to", "all", p.writeSource("courier-linux-"+runtime.GOARCH, "1"))

	status := p.base.GetStatus()
	runInBrowser(tab, chromedp.EmulateViewport(360, 720))
	runInBrowser(tab, chromedp.Navigate(status.StatusURL))
	tab.waitForElement(".figures", "not yet archived")
	tab.waitForElement("#fleet", "volcano "+status.Version, "truck-1 "+status.Version)
	tab.waitForElement("#pushes", "4 · upgrade for linux-"+runtime.GOARCH, "held volcano awaits push 3 at truck-1", "pending truck-1",
		"applied truck-1, volcano", "1 · settings", "failed truck-1 the setting inbox_hook does not work")
	if page := runInBrowser(tab, chromedp.Evaluate[string]("document.documentElement.outerHTML")); strings.Contains(page, secret) {
		t.Errorf("the page has the pushed value %q", secret)
	}
	tab.checkLayout("base-pushes")

	runInBrowser(tab, chromedp.Navigate(status.StatusURL+"files"))
	tab.waitForElement("#days", "incomplete", "still being written")
	tab.checkLayout("base-days")
	runInBrowser(tab, chromedp.Navigate(status.StatusURL+"files?q=*"))
	tab.waitForElement("#files", "readable as of", "growing/volcano/sds/NZ.WIZ.10.HHZ.D.2027.005", "not yet archived", "archived 2")
	tab.checkLayout("base-files")
}
