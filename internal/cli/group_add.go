package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"courier/internal/api"
	"courier/internal/base"
	"courier/internal/base/group/member"
	"courier/internal/config"
	"courier/internal/daemon"
	"courier/internal/fleet"
	"courier/internal/identity"
	"courier/internal/storage/vfs"
)

// A groupAddition is one call of "group add".
type groupAddition struct {
	name, address, outputDirectory, memberDirectory string

	// The remaining fields describe the existing base.
	directory string
	settings  config.Config
	self      *identity.Identity
	authority *identity.Fleet
	client    *api.Client
	files     member.Files
	// key is nil until a single base has got one.
	key      *identity.Member
	founding member.Founding
}

func newGroupAddCommand() *cobra.Command {
	var a groupAddition
	command := &cobra.Command{
		Use:   "add MEMBER_DIRECTORY --fleet FLEET_DIRECTORY --name NAME --address HOST:PORT",
		Short: "Add a machine to the base",
		Long: `Create a member's keys, courier.toml and empty store in MEMBER_DIRECTORY, and add it to
the group of the base. Move the directory to the member's machine and start it with
'courier run'. It copies the base's files while deliveries continue, and then votes.

A single base first needs group_listen in its courier.toml, and may be running or stopped.
A group must have a leader. Three members survive the loss of one, and two of none.

The member gets the base's settings and keys, so it can decrypt every file.`,
		Example: `  courier group add -d base --fleet fleet --name base-2 --address 10.0.0.2:7421 base-2
  courier group add -d base --fleet fleet --name base-3 --address 10.0.0.3:7421 base-3`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			a.memberDirectory = arguments[0]
			if err := errors.Join(identity.ValidateName(a.name), validateMemberAddress("--address", a.address)); err != nil {
				return usageError{err}
			} else if a.memberDirectory == "" {
				return newUsageError("MEMBER_DIRECTORY is empty")
			}
			if err := a.loadBase(command); err != nil {
				return err
			}
			return a.addMember(command)
		},
	}
	addNodeDirectoryFlag(command)
	addFleetDirectoryFlag(command)
	flags := command.Flags()
	flags.StringVar(&a.name, "name", "", "the member's `NAME`, unique in the group")
	flags.StringVar(&a.address, "address", "", "the `HOST:PORT` at which the other members reach it")
	flags.StringVar(&a.outputDirectory, "output-directory", "", "its output `DIRECTORY`, absolute or relative to MEMBER_DIRECTORY (default: inside that)")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("name"), command.MarkFlagRequired("address")))
	return command
}

func validateMemberAddress(key, address string) error {
	host, port, err := net.SplitHostPort(address)
	if number, portErr := strconv.ParseUint(port, 10, 16); err != nil || portErr != nil || number == 0 || host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("%s is %q, expected the HOST:PORT that the other members dial, such as 10.0.0.1:7421", key, address)
	}
	return nil
}

func (a *groupAddition) loadBase(command *cobra.Command) (err error) {
	if a.directory, a.settings, a.self, err = loadNode(command); err != nil {
		return err
	} else if a.self.Role != fleet.RoleBase {
		return fmt.Errorf("%s is a %s, and only the base forms a group", a.self.Name, a.self.Role)
	}
	if a.authority, err = openFleet(command); err != nil {
		return err
	} else if a.authority.GetFingerprint() != a.self.GetFleetFingerprint() {
		return fmt.Errorf("%s belongs to fleet %s, and --fleet is %s", a.self.Name, a.self.GetFleetFingerprint(), a.authority.GetFingerprint())
	}
	a.client = api.NewClient(a.directory)
	if a.files, err = base.BuildGroupFiles(a.directory, a.settings); err != nil {
		return err
	}
	if a.key, err = a.self.LoadMember(a.directory); !errors.Is(err, fs.ErrNotExist) {
		var foundingErr error
		a.founding, foundingErr = a.files.ReadFounding(vfs.OS)
		return cmp.Or(err, foundingErr)
	} else if a.files.HasLog(vfs.OS) {
		return addHint(err, "use another member's directory")
	}
	a.founding.IsDue = true
	if err := validateMemberAddress("group_listen in "+filepath.Join(a.directory, config.FileName), a.settings.GroupListen); err != nil {
		return addHint(err, "set it to this machine's address; the base need not be restarted")
	}
	return nil
}

// listMembers returns the members so far, and whether a daemon runs.
func (a *groupAddition) listMembers(ctx context.Context) (members []api.GroupMember, isRunning bool, err error) {
	if !a.founding.IsDue {
		status, err := api.GroupStatusEndpoint.Call(ctx, a.client, api.Empty{})
		return status.Members, true, err
	}
	members = []api.GroupMember{{Name: a.self.Name, Address: a.settings.GroupListen}}
	for _, added := range a.founding.Additions {
		members = append(members, api.GroupMember{Name: added.Name, Address: added.Address})
	}
	if _, err = api.GroupFoundEndpoint.Call(ctx, a.client, api.Empty{}); errors.Is(err, api.ErrNotRunning) {
		return members, false, nil
	}
	return members, true, err
}

func (a *groupAddition) addMember(command *cobra.Command) error {
	ctx := command.Context()
	members, isRunning, err := a.listMembers(ctx)
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(members, func(m api.GroupMember) bool { return m.Name == a.name || m.Address == a.address }); index >= 0 {
		return addHint(fmt.Errorf("the base group already has the member %s at %s", members[index].Name, members[index].Address),
			"to replace its machine, first run 'courier group remove %s'", members[index].Name)
	}
	if a.key == nil {
		if a.key, err = a.authority.IssueMember("", a.self.Name, a.settings.GroupListen); err != nil {
			return err
		}
	}
	key, err := a.createDirectory(command)
	if err != nil {
		return fmt.Errorf("create member %s: %w", a.name, err)
	}
	added := api.GroupAddition{ID: key.ID, Name: key.Name, Address: key.Address}
	if a.founding.IsDue {
		if err := a.prepareFounding(added); err != nil {
			return err
		}
	}
	if isRunning {
		if err := repeatDuringElections(ctx, func(ctx context.Context) error {
			_, err := api.GroupFoundEndpoint.Call(ctx, a.client, api.Empty{})
			if err == nil {
				_, err = api.GroupAddEndpoint.Call(ctx, a.client, added)
			}
			return err
		}); err != nil {
			return addHint(err, "repeat the command once the group has a leader")
		}
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "added member %s in %s; move that to %s and start it with 'courier run'\n", a.name, a.memberDirectory, a.address)
	return err
}

// prepareFounding writes the key last, because a base with a key and without a founding waits for the other members.
func (a *groupAddition) prepareFounding(added api.GroupAddition) error {
	a.founding.Additions = append(a.founding.Additions, added)
	if err := cmp.Or(a.files.WriteFounding(vfs.OS, a.founding), chownToNode(a.directory, member.FoundingFileName)); err != nil {
		return err
	}
	return cmp.Or(a.key.Save(a.directory), chownToNode(a.directory, identity.MemberFileName))
}

// createDirectory continues an earlier attempt, if the directory has never run.
func (a *groupAddition) createDirectory(command *cobra.Command) (*identity.Member, error) {
	directory := a.memberDirectory
	earlier, _ := a.self.LoadMember(directory)
	if entries, _ := os.ReadDir(directory); daemon.HasRun(vfs.OS, directory) || earlier != nil && earlier.Name != a.name ||
		earlier == nil && slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == identity.FileName }) {
		return nil, fmt.Errorf("%q already holds a node", directory)
	}
	key, err := a.authority.IssueMember(a.key.GroupID, a.name, a.address)
	if earlier != nil && earlier.GroupID == a.key.GroupID && earlier.Address == a.address {
		key = earlier
	}
	settings := a.deriveSettings(command)
	if err := cmp.Or(err, settings.Validate(), vfs.MkdirAllSynced(vfs.OS, directory, 0o755)); err != nil {
		return nil, err
	}
	if err := daemon.InitializeStore(vfs.OS, directory, fleet.RoleBase, settings, false); err != nil {
		return nil, err
	}
	// The member's key precedes the base's, with which alone the directory would run as a second base.
	if err := key.Save(directory); err != nil {
		return nil, err
	}
	for _, name := range []string{config.FileName, identity.RosterFileName, identity.FileName} { // The first only passes on its mode.
		content, err := os.ReadFile(filepath.Join(a.directory, name))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		info, statErr := os.Stat(filepath.Join(a.directory, name))
		if err = cmp.Or(err, statErr); err == nil {
			err = vfs.WriteFileAtomic(vfs.OS, filepath.Join(directory, name), content, info.Mode().Perm())
		}
		if err == nil && name == config.FileName {
			err = config.Write(directory, settings)
		}
		if err != nil {
			return nil, err
		}
	}
	return key, nil
}

// deriveSettings returns the base's settings without its own addresses and without its directories outside the node directory.
func (a *groupAddition) deriveSettings(command *cobra.Command) config.Config {
	settings := a.settings
	settings.GroupListen = a.address
	memberHost, _, _ := net.SplitHostPort(a.address)
	for _, address := range []*string{&settings.Listen, &settings.StatusListen} {
		if host, port, _ := net.SplitHostPort(*address); host != "" && host != "localhost" && !net.ParseIP(host).IsUnspecified() && !net.ParseIP(host).IsLoopback() {
			*address = net.JoinHostPort(memberHost, port)
		}
	}
	isInside := filepath.IsLocal(settings.OutputDirectory) && (settings.WorkDirectory == "" || filepath.IsLocal(settings.WorkDirectory))
	if a.outputDirectory != "" || !isInside {
		settings.OutputDirectory, settings.WorkDirectory = cmp.Or(a.outputDirectory, config.Default().OutputDirectory), ""
	}
	if a.outputDirectory == "" && !isInside {
		command.PrintErrf("%s delivers to %s inside its directory; for another disk, pass --output-directory\n", a.name, settings.OutputDirectory)
	}
	return settings
}
