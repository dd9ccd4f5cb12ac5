package config

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// A wrapper runs the command that follows its options, and an interpreter runs the script that follows
// its options. The patterns of options are conservative: any other option ends the check of a hook.
var (
	wrapperPattern           = regexp.MustCompile(`^(env|nice|ionice|nohup|timeout)$`)
	wrapperOptionPattern     = regexp.MustCompile(`(?s)^(\w+=.*|-[cn]\d*|[\d.]+[smhd]?)$`)
	interpreterPattern       = regexp.MustCompile(`^((ba|da|a|k|z)?sh|python[\d.]*|perl|ruby)$`)
	interpreterOptionPattern = regexp.MustCompile(`^(\w*sh -[eux]+|python[\d.]* -u)$`)
)

// checkHook returns a [*KeyError] if the hook's program, or a script or an interpreter that it needs, is missing.
func checkHook(key string, arguments []string, nodeDirectory string) error {
	if err := checkCommand(arguments, nodeDirectory, true); err != nil {
		return newKeyError(key, "%v", err)
	}
	return nil
}

func checkCommand(arguments []string, directory string, followsShebang bool) error {
	if len(arguments) == 0 {
		return nil
	}
	program, name, operands := arguments[0], filepath.Base(arguments[0]), arguments[1:]
	if strings.Contains(program, "/") {
		program = ResolvePath(directory, program)
	}
	path, err := exec.LookPath(program)
	switch {
	case err != nil:
		return err
	case wrapperPattern.MatchString(name):
		command := skipOptions(operands, wrapperOptionPattern.MatchString)
		hasOwnSearchPath := slices.ContainsFunc(operands, func(operand string) bool { return strings.HasPrefix(operand, "PATH=") })
		if len(command) > 0 && (strings.Contains(command[0], "/") || !hasOwnSearchPath) {
			return checkCommand(command, directory, followsShebang)
		}
	case interpreterPattern.MatchString(name):
		script := skipOptions(operands, func(operand string) bool { return interpreterOptionPattern.MatchString(name + " " + operand) })
		if len(script) > 0 {
			_, err := os.Stat(ResolvePath(directory, script[0]))
			return err
		}
	case followsShebang:
		if err := checkCommand(readShebang(path), directory, false); err != nil {
			return fmt.Errorf("first line of %q: %w", path, err)
		}
	}
	return nil
}

// skipOptions returns the operands that follow the known options, or nil if there is an unknown one.
func skipOptions(operands []string, isKnown func(string) bool) []string {
	index := slices.IndexFunc(operands, func(operand string) bool { return !isKnown(operand) })
	if index < 0 || strings.HasPrefix(operands[index], "-") {
		return nil
	}
	return operands[index:]
}

// readShebang returns the command in the "#!" line of a script, or nil. Like the kernel, it keeps a
// carriage return.
func readShebang(path string) []string {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	line, _ := bufio.NewReader(file).ReadSlice('\n')
	command, isScript := strings.CutPrefix(string(line), "#!")
	if !isScript {
		return nil
	}
	return strings.FieldsFunc(command, func(r rune) bool { return r == ' ' || r == '\t' || r == '\n' })
}
