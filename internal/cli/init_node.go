package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"courier/internal/config"
	"courier/internal/daemon"
	"courier/internal/fleet"
	"courier/internal/identity"
	"courier/internal/push/desired"
	"courier/internal/storage/vfs"
)

const (
	maxNodeNumber = 9999
	// reservedKeyBytes exceeds the size of a key file.
	reservedKeyBytes = 4096
)

// initNodeOptions holds the flags of "init node".
type initNodeOptions struct {
	enrollment      identity.Enrollment
	role            string
	quota           config.Size
	outputDirectory string
	count           int
	firstNumber     int
}

// plannedNode is a node that has passed every check and is not yet created.
type plannedNode struct {
	directory     string
	enrollment    identity.Enrollment
	settings      config.Config
	hasConfigFile bool
	// hasEditedSettings is set if settings differ from those of an enrollment in an empty directory.
	hasEditedSettings bool
	// keepsConfigFile is set if the directory has a courier.toml that no flag changes.
	keepsConfigFile bool
	// enrolled is set if an interrupted command has already written the key.
	enrolled *identity.Identity
	pushes   []desired.Push
}

func newInitNodeCommand() *cobra.Command {
	options := initNodeOptions{quota: config.Default().Quota}
	command := &cobra.Command{
		Use:   "node NODE_DIRECTORY --fleet FLEET_DIRECTORY --name NAME --role ROLE",
		Short: "Enroll a base, a station or relays",
		Long: `Create a node's key, courier.toml and empty store in NODE_DIRECTORY. This works offline.
Move the directory to its machine; never run two copies. If the base is on this machine,
'courier status --fleet' lists the new node at once, as "never-seen".

The node gets the settings and programs that were pushed to its name, kind or role, as
pushes that this command signs for it.

With --count, enroll NAME-01, NAME-02, ... in subdirectories of NODE_DIRECTORY. After a
disk error, repeat the command to enroll the rest.

With --replace, issue a new key to an enrolled name. Nodes that learn of it refuse
contacts with the old machine, but the old machine's files stay valid. If it was
stolen, run 'courier revoke' first.`,
		Example: `  courier init node base --fleet fleet --name base --role base
  courier init node ridge --fleet fleet --name ridge --role station --quota 12TB
  courier init node relays --fleet fleet --name truck --role relay --kind truck --count 60`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return options.enrollNodes(command, arguments[0])
		},
	}
	addFleetDirectoryFlag(command)
	flags := command.Flags()
	flags.StringVar(&options.enrollment.Name, "name", "", "the node's `NAME`, unique in the fleet")
	flags.StringVar(&options.role, "role", "", "the node's `ROLE`: base, station or relay")
	flags.StringVar(&options.enrollment.Kind, "kind", "", "a relay's `KIND`, such as truck, drone, or gateway for one with a permanent link to the base; a new relay is forecast like others of its kind")
	flags.Var(&options.quota, "quota", "disk space for undelivered data")
	flags.StringVar(&options.outputDirectory, "output-directory", config.Default().OutputDirectory, "the base's output `DIRECTORY`, absolute or relative to NODE_DIRECTORY")
	flags.BoolVar(&options.enrollment.Replace, "replace", false, "replace the machine that has this name")
	flags.IntVar(&options.count, "count", 0, "enroll `N` numbered nodes")
	flags.IntVar(&options.firstNumber, "first-number", 1, "with --count, the `NUMBER` of the first node")
	cobra.CheckErr(errors.Join(
		command.MarkFlagRequired("name"),
		command.MarkFlagRequired("role"),
		command.RegisterFlagCompletionFunc("role", cobra.FixedCompletions([]string{"base", "station", "relay"}, cobra.ShellCompDirectiveNoFileComp)),
	))
	return command
}

// enrollNodes checks every node before it creates the first.
func (o *initNodeOptions) enrollNodes(command *cobra.Command, directory string) error {
	nodes, err := o.listNodes(command, directory)
	if err != nil {
		return usageError{err}
	}
	authority, err := openFleet(command)
	if err != nil {
		return err
	}
	if err := o.checkNodes(command, authority, nodes); err != nil {
		return err
	}
	for _, planned := range nodes {
		if err := prepareNode(authority, getDesiredStore(command), planned); err != nil {
			return err
		}
	}
	var directories []string
	if directory := os.Getenv(nodeDirectoryVariable); directory != "" {
		directories = append(directories, directory)
	}
	for _, planned := range nodes {
		directories = append(directories, planned.directory)
		if err := createNode(authority, planned); err != nil {
			return err
		}
		if planned.enrolled == nil {
			fmt.Fprintf(command.OutOrStdout(), "enrolled %s %s in %s\n", planned.enrollment.Role, planned.enrollment.Name, planned.directory)
		}
	}
	if o.enrollment.Role == fleet.RoleBase {
		if risk := daemon.DescribeMissingJournal(vfs.OS, directory, nodes[0].settings); risk != "" {
			command.PrintErrf("warning: %s\n", risk)
		}
		err = authority.RecordBaseDirectory(directory)
	}
	if err := errors.Join(err, authority.WriteRosters(directories)); err != nil {
		command.PrintErrf("the base may not list a new node before its first contact: %v\n", err)
	}
	return nil
}

// checkNodes writes nothing. It accepts enrolled nodes only as the work of an interrupted command: they have
// never run, and the last of nodes is still to be enrolled.
func (o *initNodeOptions) checkNodes(command *cobra.Command, authority *identity.Fleet, nodes []*plannedNode) error {
	for index, planned := range nodes {
		if _, err := authority.CheckEnrollment(planned.directory, planned.enrollment); errors.Is(err, identity.ErrAlreadyEnrolled) {
			if planned.enrolled = loadUnusedIdentity(authority, planned); planned.enrolled == nil || index == len(nodes)-1 {
				return addHint(err, "to move an enrolled name to a new machine, pass that name and --replace")
			}
		} else if err != nil {
			return err
		}
		if err := o.resolveSettings(command, planned); err != nil {
			return err
		}
	}
	return nil
}

// loadUnusedIdentity returns nil unless planned.directory has the newest key for planned.enrollment, and has never run.
func loadUnusedIdentity(authority *identity.Fleet, planned *plannedNode) *identity.Identity {
	self, err := identity.Load(planned.directory)
	if err != nil || self.Role != planned.enrollment.Role || self.Kind != planned.enrollment.Kind || daemon.HasRun(vfs.OS, planned.directory) {
		return nil
	}
	if certificates, err := authority.ListCertificates(self.Name); err != nil || certificates[len(certificates)-1].Generation != self.Generation {
		return nil
	}
	return self
}

// listNodes validates the flags and expands --count.
func (o *initNodeOptions) listNodes(command *cobra.Command, directory string) (nodes []*plannedNode, err error) {
	if o.enrollment.Role, err = fleet.ParseRole(o.role); err != nil {
		return nil, err
	}
	isSet, isBase := command.Flags().Changed, o.enrollment.Role == fleet.RoleBase
	switch {
	case directory == "":
		return nil, errors.New("NODE_DIRECTORY is empty")
	case isSet("output-directory") && !isBase:
		return nil, errors.New("--output-directory requires --role base")
	case isSet("first-number") && !isSet("count"):
		return nil, errors.New("--first-number requires --count")
	case !isSet("count"):
		return []*plannedNode{{directory: directory, enrollment: o.enrollment}}, o.enrollment.Validate()
	case isBase:
		return nil, errors.New("--count does not apply to --role base: a fleet has one base")
	case o.count < 1 || o.firstNumber < 0 || o.count > maxNodeNumber-o.firstNumber+1:
		return nil, fmt.Errorf("--count %d with --first-number %d: expected at least 1 node, numbered from 0 to %d", o.count, o.firstNumber, maxNodeNumber)
	}
	for number := o.firstNumber; number < o.firstNumber+o.count; number++ {
		enrollment := o.enrollment
		enrollment.Name = fmt.Sprintf("%s-%02d", enrollment.Name, number)
		if err := enrollment.Validate(); err != nil {
			return nil, err
		}
		nodes = append(nodes, &plannedNode{directory: filepath.Join(directory, enrollment.Name), enrollment: enrollment})
	}
	return nodes, nil
}

// resolveSettings applies the flags to the node's existing courier.toml, or else to the defaults.
func (o *initNodeOptions) resolveSettings(command *cobra.Command, planned *plannedNode) error {
	settings, err := config.Load(planned.directory)
	planned.hasConfigFile = err == nil
	planned.keepsConfigFile = planned.hasConfigFile
	if errors.Is(err, fs.ErrNotExist) {
		settings = config.Default()
	} else if err != nil {
		return err
	}
	unedited := config.Default()
	if command.Flags().Changed("quota") {
		settings.Quota, unedited.Quota, planned.keepsConfigFile = o.quota, o.quota, false
	}
	if command.Flags().Changed("output-directory") {
		settings.OutputDirectory, unedited.OutputDirectory, planned.keepsConfigFile = o.outputDirectory, o.outputDirectory, false
	}
	if err := settings.Validate(); err != nil {
		return usageError{err}
	}
	document, err := config.Format(settings)
	uneditedDocument, uneditedErr := config.Format(unedited)
	planned.settings, planned.hasEditedSettings = settings, document != uneditedDocument
	return errors.Join(err, uneditedErr)
}

// prepareNode writes what precedes the enrollment, so that the command can simply be repeated after a disk error.
func prepareNode(authority *identity.Fleet, fleetPushes desired.Store, planned *plannedNode) (err error) {
	if err := vfs.MkdirAllSynced(vfs.OS, planned.directory, 0o755); err != nil {
		return err
	}
	if err := daemon.InitializeStore(vfs.OS, planned.directory, planned.enrollment.Role, planned.settings, !planned.enrollment.Replace); err != nil {
		return err
	}
	nodePushes := desired.Store{FS: vfs.OS, Directory: planned.directory}
	if planned.pushes, err = copyDesiredPushes(nodePushes, fleetPushes, authority, planned); err != nil {
		return err
	}
	if !planned.keepsConfigFile {
		if err := config.Write(planned.directory, planned.settings); err != nil {
			return err
		}
	}
	if planned.enrolled != nil {
		return nil
	}
	// The key is written to this file after its name is registered, and so finds its space reserved.
	return vfs.WriteFileAtomic(vfs.OS, filepath.Join(planned.directory, identity.FileName+vfs.TemporarySuffix), make([]byte, reservedKeyBytes), 0o600)
}

// createNode enrolls a node after [prepareNode].
func createNode(authority *identity.Fleet, planned *plannedNode) (err error) {
	enrolled := planned.enrolled
	if enrolled == nil {
		if enrolled, err = authority.Enroll(planned.directory, planned.enrollment); err != nil {
			return err
		}
	}
	nodePushes := desired.Store{FS: vfs.OS, Directory: planned.directory}
	for _, push := range planned.pushes {
		if err := nodePushes.SignPush(push, &enrolled.Certificate, authority); err != nil {
			return fmt.Errorf("sign push %s for %q (the name is now registered; retry with --replace): %w", push.ID, enrolled.Name, err)
		}
	}
	return nil
}
