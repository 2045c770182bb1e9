package dev.ordo.cli.recovery;

import com.google.common.io.MoreFiles;
import dev.ordo.bench.EnvironmentPassword;
import dev.ordo.recovery.backup.Backup;
import dev.ordo.recovery.bulkimport.BulkImport;
import dev.ordo.sql.auth.ScramVerifier;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.type.DateOrder;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code ordo import}. */
@Command(
        name = "import",
        description = {
            "Builds a backup from a schema and COPY data, without a cluster; restore it to start one.",
            "The password of the user ordo comes from ORDO_PASSWORD."
        })
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class ImportCommand implements Callable<Integer> {
    @Spec
    CommandSpec specification;

    @Option(
            names = "--schema",
            required = true,
            paramLabel = "FILE",
            description = "DDL statements, or the output of pg_dump --schema-only.")
    Path schemaFile;

    @Option(names = "--output-dir", required = true, paramLabel = "DIR", description = "The new backup's directory.")
    Path outputDirectory;

    @Option(
            names = "--with",
            paramLabel = "OPTIONS",
            description = "COPY's options, such as 'FORMAT csv, HEADER' (default: its text format).")
    String copyOptions = "";

    @Option(
            names = "--date-order",
            paramLabel = "DMY|MDY",
            description = "How to read a date such as 04/03/2024 (default: refuse it).")
    DateOrder dateOrder = DateOrder.UNSPECIFIED;

    @Parameters(
            paramLabel = "TABLE=FILE",
            arity = "1..*",
            description = "A table, optionally with a column list, and a file or pipe.")
    List<String> sources;

    @Override
    public Integer call() throws IOException {
        String password = EnvironmentPassword.readPassword();
        if (password == null || password.isEmpty()) {
            throw new IllegalArgumentException("set ORDO_PASSWORD to the password of the user ordo");
        }
        PrintWriter output = specification.commandLine().getOut();
        List<BulkImport.Source> parsedSources =
                sources.stream().map(this::parseSource).toList();
        try {
            Backup backup = BulkImport.createBackup(
                    outputDirectory,
                    ScramVerifier.create(password),
                    readSchema(),
                    dateOrder,
                    parsedSources,
                    output::println);
            output.println("Created " + backup.getSummary().format());
            return 0;
        } catch (SqlException e) {
            throw new IllegalArgumentException(
                    Stream.of(e.getMessage(), e.detail(), e.hint(), e.context())
                            .filter(Objects::nonNull)
                            .collect(Collectors.joining("\n  ")),
                    e);
        }
    }

    private String readSchema() throws IOException {
        try {
            return Files.readString(schemaFile);
        } catch (CharacterCodingException e) {
            throw new IOException("%s is not UTF-8 text; save it as UTF-8".formatted(schemaFile), e);
        }
    }

    private BulkImport.Source parseSource(String argument) {
        int separator = argument.indexOf('=');
        String file = argument.substring(separator + 1);
        if (separator <= 0 || !Files.isReadable(Path.of(file))) {
            throw new IllegalArgumentException(
                    "expected TABLE=FILE with a readable file, found '%s'".formatted(argument));
        }
        return new BulkImport.Source(
                argument.substring(0, separator), copyOptions, dateOrder, MoreFiles.asByteSource(Path.of(file)));
    }
}
