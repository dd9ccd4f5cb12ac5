package statuspage

import (
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strings"
)

// localSuffixes are the domains under which mDNS and routers publish a machine's name. The public DNS
// has none of them.
var localSuffixes = []string{".local", ".lan", ".home.arpa", ".internal"}

// hostPolicy prevents DNS rebinding, in which a web site points its own name at a node, so that a
// visitor's browser lets it read the pages. Such a request has the site's name in its Host header.
type hostPolicy struct {
	listenName string
	// machineNames are not valid on loopback, because any machine on the LAN can answer a query for them.
	machineNames []string
}

func newHostPolicy(listenAddress string) hostPolicy {
	policy := hostPolicy{listenName: normalizeHost(listenAddress)}
	if hostname, err := os.Hostname(); err == nil {
		hostname = normalizeHost(hostname)
		shortName, _, _ := strings.Cut(hostname, ".")
		policy.machineNames = []string{hostname, shortName}
		for _, suffix := range localSuffixes {
			policy.machineNames = append(policy.machineNames, shortName+suffix)
		}
	}
	return policy
}

func (p hostPolicy) acceptsRequest(request *http.Request) bool {
	host := normalizeHost(request.Host)
	if _, err := netip.ParseAddr(host); err == nil || host == "localhost" || host == p.listenName {
		return true
	}
	local, isTCP := request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	return isTCP && !local.IP.IsLoopback() && slices.Contains(p.machineNames, host)
}

// normalizeHost returns the host of HOST or HOST:PORT, in lower case and without a final dot.
func normalizeHost(address string) string {
	return strings.ToLower(strings.TrimSuffix((&url.URL{Host: address}).Hostname(), "."))
}
