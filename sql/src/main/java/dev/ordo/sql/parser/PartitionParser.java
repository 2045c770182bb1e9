package dev.ordo.sql.parser;

import dev.ordo.sql.ast.ColumnDefinition;
import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.ObjectName;
import dev.ordo.sql.ast.PartitionCommand;
import dev.ordo.sql.ast.PartitionCommand.Strategy;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.ast.TableConstraint;
import dev.ordo.sql.ast.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Parses the clauses on partitions in CREATE TABLE, ALTER TABLE and ALTER INDEX. */
final class PartitionParser {
    private final Parser parser;
    private final TokenStream tokens;

    PartitionParser(Parser parser) {
        this.parser = parser;
        this.tokens = parser.tokens;
    }

    /** Parses PARTITION BY, if it is next. */
    PartitionCommand.@Nullable Key parseOptionalKey() {
        if (!tokens.accept("partition", "by")) {
            return null;
        }
        Strategy strategy =
                Strategy.valueOf(tokens.expectAny("range", "list", "hash").toUpperCase(Locale.ROOT));
        List<DdlStatement.IndexElement> elements =
                tokens.parseParenthesizedList(new CreateParser(parser)::parseIndexElement);
        if (elements.stream().anyMatch(element -> element.descending() || element.nullsFirst())) {
            throw tokens.createSyntaxError("a partition key cannot have a sort order");
        }
        return new PartitionCommand.Key(strategy, elements);
    }

    /** Parses what follows PARTITION OF. */
    PartitionCommand parseCreatePartition(QualifiedName name, boolean ifNotExists) {
        QualifiedName parent = tokens.expectQualifiedName();
        TableElementParser elements = new TableElementParser(parser);
        List<ColumnDefinition> columns = new ArrayList<>();
        List<TableConstraint> constraints = new ArrayList<>();
        if (tokens.accept("(")) {
            do {
                if (elements.isAtTableConstraint()) {
                    constraints.add(elements.parseTableConstraint());
                } else {
                    String columnName = tokens.expectIdentifier();
                    tokens.accept("with", "options");
                    columns.add(elements.parseColumnOptions(
                            columnName, new TypeName(parent, List.of(), false, columnName), constraints));
                }
            } while (tokens.accept(","));
            tokens.expect(")");
        }
        return new PartitionCommand.CreatePartition(
                new DdlStatement.CreateTable(name, ifNotExists, columns, constraints, List.of()),
                parent,
                parseBound(),
                parseOptionalKey());
    }

    /** Parses ATTACH PARTITION or DETACH PARTITION. */
    DdlStatement parseAlter(ObjectName parent, boolean ifExists) {
        if (parent.kind() == ObjectName.Kind.INDEX) {
            tokens.expect("attach", "partition");
            return new DdlStatement.ChangePartitions(
                    new PartitionCommand.AttachIndex(parent.name(), tokens.expectQualifiedName()));
        }
        boolean isAttach = tokens.expectAny("attach", "detach").equals("attach");
        tokens.expect("partition");
        QualifiedName partition = tokens.expectQualifiedName();
        if (!isAttach && !tokens.accept("concurrently")) {
            tokens.rejectAny("DETACH PARTITION ... ", "finalize");
        }
        return new DdlStatement.ChangePartitions(
                new PartitionCommand.SetParent(parent.name(), ifExists, partition, isAttach ? parseBound() : null));
    }

    private PartitionCommand.Bound parseBound() {
        if (tokens.accept("default")) {
            return new PartitionCommand.Bound(null, List.of(), List.of(), 0, 0);
        }
        tokens.expect("for", "values");
        if (tokens.accept("in")) {
            return new PartitionCommand.Bound(Strategy.LIST, parseValues(), List.of(), 0, 0);
        }
        if (tokens.accept("from")) {
            List<SourceExpression> lowerValues = parseValues();
            tokens.expect("to");
            return new PartitionCommand.Bound(Strategy.RANGE, lowerValues, parseValues(), 0, 0);
        }
        tokens.expect("with", "(");
        boolean isModulusFirst = tokens.expectAny("modulus", "remainder").equals("modulus");
        long first = tokens.expectLong();
        tokens.expect(",", isModulusFirst ? "remainder" : "modulus");
        long second = tokens.expectLong();
        tokens.expect(")");
        return new PartitionCommand.Bound(
                Strategy.HASH, List.of(), List.of(), isModulusFirst ? first : second, isModulusFirst ? second : first);
    }

    private List<SourceExpression> parseValues() {
        return tokens.parseParenthesizedList(parser::parseSourceExpression);
    }
}
