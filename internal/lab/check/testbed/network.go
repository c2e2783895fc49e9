package testbed

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
)

// Inside the sandbox each node has a network namespace, joined by a veth pair to
// ours, which routes between them. Partitions are rules on forwarded packets, so
// they are silent, and clients still reach every node.

const nodePort = 8420

func startRouter() error {
	if err := run("", "mount", "-t", "tmpfs", "run", "/run"); err != nil {
		return err
	}
	if err := os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0); err != nil {
		return err
	}
	return run("", "ip", "link", "set", "lo", "up")
}

// attach makes a node's namespace. It returns the node's address, and the command prefix that enters it.
func attach(i int) (addr string, enter []string, err error) {
	nsenter, err := exec.LookPath("nsenter")
	if err != nil {
		return "", nil, err
	}
	enter = []string{nsenter, fmt.Sprintf("--net=/run/netns/n%d", i)}
	outside := fmt.Sprintf(`netns add n%[1]d
		link add n%[1]d type veth peer name eth0 netns n%[1]d
		address add 10.9.%[1]d.1/24 dev n%[1]d
		link set n%[1]d up`, i)
	inside := fmt.Sprintf(`link set lo up
		address add 10.9.%[1]d.2/24 dev eth0
		link set eth0 up
		route add default via 10.9.%[1]d.1`, i)
	if err := run(outside, "ip", "-batch", "-"); err != nil {
		return "", nil, err
	}
	return fmt.Sprintf("10.9.%d.2:%d", i, nodePort), enter, run(inside, enter[0], enter[1], "ip", "-batch", "-")
}

// dropAll is the rules that lose every packet between two groups.
func dropAll(a, b []*node) []string {
	return []string{dropRule(a, b, ""), dropRule(b, a, "")}
}

// dropDialled is the rule that silences the connections which one group opens to
// the other, and spares those opened the other way. Losing all packets in one
// direction would stop both, since TCP needs its acknowledgements.
func dropDialled(from, to []*node) []string {
	return []string{dropRule(from, to, fmt.Sprintf("tcp dport %d", nodePort))}
}

func hosts(nodes []*node) string {
	return strings.ReplaceAll(strings.Join(addrs(nodes), ","), fmt.Sprintf(":%d", nodePort), "")
}

func dropRule(from, to []*node, match string) string {
	return fmt.Sprintf("ip saddr {%s} ip daddr {%s} %s drop", hosts(from), hosts(to), match)
}

// The hooks of packets between nodes, and of those that come to the clients.
const betweenNodes, toClients = "forward", "input"

// setRules replaces all rules in one step.
func setRules(hook string, rules ...string) error {
	return run(fmt.Sprintf(`table ip cuts
		delete table ip cuts
		table ip cuts {
			chain cuts {
				type filter hook %s priority 0
				%s
			}
		}
		`, hook, strings.Join(rules, "\n")), "nft", "-f", "-")
}

func run(input, program string, args ...string) error {
	cmd := exec.Command(program, args...)
	cmd.Stdin = strings.NewReader(input)
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", cmd, err, output)
	}
	return nil
}
