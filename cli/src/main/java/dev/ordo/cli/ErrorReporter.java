package dev.ordo.cli;

import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Prints the errors of all commands to standard error, and returns their exit codes. */
final class ErrorReporter {
    private ErrorReporter() {}

    /** Prints one line, followed by the list of subcommands if the command needs one. */
    static int reportUsageError(ParameterException exception) {
        CommandLine command = exception.getCommandLine();
        List<String> suggestions =
                exception instanceof UnmatchedArgumentException unmatched ? unmatched.getSuggestions() : List.of();
        String remedy = suggestions.isEmpty()
                ? "see `%s --help`".formatted(command.getCommandSpec().qualifiedName())
                : "did you mean %s?".formatted(suggestions.getFirst());
        command.getErr().println("ordo: %s; %s".formatted(exception.getMessage(), remedy));
        if (!command.getSubcommands().isEmpty() && !(exception instanceof UnmatchedArgumentException)) {
            command.usage(command.getErr());
        }
        return ExitCode.USAGE;
    }

    static int reportFailure(Exception exception, CommandLine command) {
        command.getErr().println("ordo: " + describeFailure(exception));
        return ExitCode.SOFTWARE;
    }

    private static String describeFailure(Throwable failure) {
        String message = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
        Throwable cause = failure.getCause();
        if (cause != null && message.endsWith(cause.toString())) {
            return message.substring(0, message.length() - cause.toString().length()) + describeFailure(cause);
        }
        // The message of a file system exception without a reason is only the path.
        return switch (failure) {
            case FileSystemException exception when exception.getReason() != null -> message;
            case NoSuchFileException _ -> message + ": no such file or directory";
            case FileAlreadyExistsException _ -> message + ": the file already exists";
            case AccessDeniedException _ -> message + ": permission denied";
            case NotDirectoryException _ -> message + ": not a directory";
            case FileSystemException _ -> failure.toString();
            case SQLException _ -> message.lines().map(String::strip).collect(Collectors.joining("; "));
            default -> message;
        };
    }
}
