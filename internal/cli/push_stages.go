package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/format/display"
	"courier/internal/identity"
	"courier/internal/push/bundle"
	"courier/internal/push/rollout"
)

// getBinaryPlatform returns the platform in the name of a binary or of a file that accompanies it, such as
// courier-linux-arm64.sig. For other files it returns "".
func getBinaryPlatform(source api.Source) string {
	if name := filepath.Base(string(source.Path)); strings.HasPrefix(name, "courier-linux-") {
		platform, _, _ := strings.Cut(strings.TrimPrefix(name, "courier-"), ".")
		return platform
	}
	return ""
}

// listBinaryPlatforms returns the distinct platforms of the binaries in list.
func listBinaryPlatforms(list *sourceList) (platforms []string) {
	for _, source := range list.sources {
		if platform := getBinaryPlatform(source); platform != "" && !slices.Contains(platforms, platform) {
			platforms = append(platforms, platform)
		}
	}
	return platforms
}

// newFilesContent returns a push of list. Unless platform is empty, it omits the binaries of other platforms.
func (p *pushPlan) newFilesContent(list *sourceList, platform string) pushContent {
	content := pushContent{kind: bundle.KindFiles}
	var indexes []int
	for index, source := range list.sources {
		binaryPlatform := getBinaryPlatform(source)
		if platform != "" && binaryPlatform != "" && binaryPlatform != platform {
			continue
		}
		indexes = append(indexes, index)
		content.paths = append(content.paths, string(source.Path))
		info, err := os.Stat(string(source.SourcePath))
		content.isDesiredState = content.isDesiredState || binaryPlatform != "" || err == nil && info.Mode()&0o100 != 0
	}
	// Later nodes get a correction of their files, but no other file with it, which may be a secret.
	content.isDesiredState = content.isDesiredState || !slices.ContainsFunc(content.paths, func(path string) bool { return !p.isStoredPath[path] })
	switch {
	case platform != "":
		content.label = "upgrade for " + platform
	case len(listBinaryPlatforms(list)) > 0:
		content.label = "upgrade"
	default:
		content.label = display.FormatCount(len(indexes), "file")
	}
	content.fill = func(archive *bundle.Writer) error {
		for _, index := range indexes {
			if err := addPushSource(archive, list.sources[index], list.sizes[index]); err != nil {
				return err
			}
		}
		return nil
	}
	return content
}

// sendSources pushes the files in list, in stages if they are an upgrade or if firstNames is not empty.
func (p *pushPlan) sendSources(list *sourceList, firstNames []string) error {
	for _, name := range firstNames {
		if p.findRecipient(name) == nil {
			return newUsageError("--first %q is not one of the recipients", name)
		}
	}
	storedPushes, err := getDesiredStore(p.command).ListPushes()
	if err != nil {
		return fmt.Errorf("nothing was pushed: %w", err)
	}
	p.isStoredPath = map[string]bool{}
	for _, push := range storedPushes {
		for _, path := range push.Paths {
			p.isStoredPath[path] = true
		}
	}
	platforms := listBinaryPlatforms(list)
	isStaged := len(firstNames) > 0 || len(platforms) > 0 && !p.command.Flags().Changed("first")
	if isStaged && len(p.recipients) == 1 {
		// The only member of a group has a trial for the members that are enrolled later, if it supports one.
		name := p.recipients[0].Name
		reports, err := p.getReportedSettings()
		if err != nil {
			return err
		}
		isGroup := slices.ContainsFunc(p.selectors, func(selector string) bool { return p.findRecipient(strings.TrimSpace(selector)) == nil })
		isStaged = isGroup && slices.Contains(platforms, reports[name].Platform)
		firstNames = []string{name}
	}
	if !isStaged {
		return p.sendContent(p.newFilesContent(list, ""))
	}
	// A node of an unknown platform gets one push for each binary, and would get such a file with each.
	if index := slices.IndexFunc(list.sources, func(s api.Source) bool { return getBinaryPlatform(s) == "" }); index >= 0 && len(platforms) > 1 {
		err := fmt.Errorf("nothing was pushed: an upgrade for several platforms takes only binaries, and %s is none", list.sources[index].Path.Quote())
		return addHint(err, "push the other files first, and then courier-linux-*")
	}
	stages, err := p.planStages(platforms, firstNames)
	if err != nil {
		return err
	}
	return p.sendStages(list, stages)
}

// planStages divides the push, and names each recipient and each binary that it leaves out.
func (p *pushPlan) planStages(platforms, firstNames []string) ([]*rollout.Stage, error) {
	nodes, err := p.listRolloutNodes(firstNames)
	if err != nil {
		return nil, err
	}
	isUpgrade := len(platforms) > 0
	if !isUpgrade {
		platforms = []string{""}
	}
	stages, err := rollout.PlanStages(platforms, nodes)
	if errors.Is(err, rollout.ErrNoTrialNode) {
		return nil, addHint(fmt.Errorf("nothing was pushed: %w for %s", err, strings.Join(platforms, " or ")),
			`pass --first NODE to select the node for the trial, or --first "" to upgrade all recipients at once`)
	} else if err != nil {
		return nil, fmt.Errorf("nothing was pushed: %w", err)
	}
	isSent := func(platform string) bool {
		return slices.ContainsFunc(stages, func(stage *rollout.Stage) bool { return stage.Platform == platform })
	}
	for _, platform := range platforms {
		if !isSent(platform) {
			p.command.PrintErrf("courier-%s is not sent, because no active recipient has reported that platform and can try it\n", platform)
		}
	}
	for _, node := range nodes {
		if isUpgrade && node.Platform != "" && !isSent(node.Platform) {
			p.command.PrintErrf("%s is not upgraded, because no binary for its platform %q is sent\n", node.Name, node.Platform)
		}
	}
	return stages, nil
}

// listRolloutNodes describes the recipients, starting with the one that has had the latest contact.
func (p *pushPlan) listRolloutNodes(firstNames []string) (nodes []rollout.Node, err error) {
	status, err := p.client.GetStatus(p.command.Context())
	if err != nil {
		return nil, err
	}
	reports, err := p.getReportedSettings()
	if err != nil {
		return nil, err
	}
	members := map[string]api.Member{}
	for _, member := range status.Fleet {
		members[member.Name] = member
	}
	for _, recipient := range p.recipients {
		nodes = append(nodes, rollout.Node{
			Name: recipient.Name, Role: recipient.Role, Platform: reports[recipient.Name].Platform,
			IsActive:   members[recipient.Name].State == api.MemberActive,
			IsSelected: slices.ContainsFunc(firstNames, func(name string) bool { return p.findRecipient(name) == recipient }),
		})
	}
	slices.SortStableFunc(nodes, func(a, b rollout.Node) int { return members[b.Name].LastSeenAt.Compare(members[a.Name].LastSeenAt) })
	return nodes, nil
}

func (p *pushPlan) sendStages(list *sourceList, stages []*rollout.Stage) (err error) {
	pushByStage := map[*rollout.Stage]*custody.Push{}
	for _, stage := range stages {
		content := p.newFilesContent(list, stage.Platform)
		content.isDesiredState = content.isDesiredState && !stage.IsTrial
		if stage.IsTrial && stage.Platform != "" {
			content.kind = bundle.KindUpgrade
		}
		var recipients []*identity.Certificate
		for _, name := range stage.Recipients {
			recipients = append(recipients, p.findRecipient(name))
		}
		if pushByStage[stage], err = p.sendPush(content, recipients, pushByStage[stage.Prerequisite]); err != nil {
			return err
		}
	}
	return nil
}
