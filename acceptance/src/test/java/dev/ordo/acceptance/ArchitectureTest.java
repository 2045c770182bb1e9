package dev.ordo.acceptance;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noMembers;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Enforces the dependencies of docs/internals/architecture.md, also between components that share a Maven module. */
class ArchitectureTest {
    private static final int MAX_CYCLE_CLASS_COUNT = 8;
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            // After packaging, other modules' test classes are on the class path as jars.
            .withImportOption(location -> !location.contains("-tests.jar"))
            .importPackages("dev.ordo");

    @ParameterizedTest
    @CsvSource({
        "broadcast, ''",
        "storage, ''",
        "sql, ''",
        "bench, ''",
        "checker, bench",
        "log, ''",
        "transport, ''",
        "release, sql",
        "release.api, ''",
        "bulk, sql storage",
        "statemachine, sql storage bulk broadcast release changestream.capture changestream.log",
        "memory, sql storage statemachine",
        "coordinator, sql storage bulk broadcast statemachine",
        "transaction, sql storage bulk broadcast release statemachine changestream.capture changestream.recording memory coordinator",
        "engine, sql storage bulk broadcast statemachine changestream memory coordinator transaction",
        "session, sql storage broadcast statemachine changestream memory coordinator transaction engine",
        "replica, sql storage broadcast statemachine coordinator engine transport server.config",
        "archive, sql storage broadcast statemachine engine log recovery replica server.config",
        "pgwire, storage sql coordinator transaction session changestream.pgoutput",
        "recovery, sql storage broadcast statemachine coordinator transaction engine session log transport server.config"
    })
    void componentUsesOnlyLowerComponents(String component, String dependencies) {
        String[] allowedPackages = Stream.concat(Stream.of(component), Arrays.stream(dependencies.split(" ", -1)))
                .filter(name -> !name.isEmpty())
                .map(name -> "dev.ordo." + name + "..")
                .toArray(String[]::new);
        classes()
                .that()
                .resideInAPackage("dev.ordo." + component + "..")
                .should()
                .onlyDependOnClassesThat(resideInAnyPackage(allowedPackages).or(resideOutsideOfPackage("dev.ordo..")))
                .check(CLASSES);
    }

    /** The packages of one layer, joined by a plus sign, do not use each other. The component's own package is the top layer. */
    @ParameterizedTest
    @CsvSource({
        "transaction, activity+retry client+participant snapshot record readset+sequence+request+build escrow+lock statement+commit",
        "session, output+settings copy portal tracking context block command",
        "statemachine, keyspace+version certification message cluster+catalog lock+request chunk+evaluation+build",
        "broadcast, wire entry+timing site message link+log election+payload rejoin+repair order membership timestamp",
        "recovery, api files+evidence backup+transfer startup+verification+bulkimport",
        "sql.planner, optimizer",
        "engine, system"
    })
    void packageUsesOnlyLowerLayers(String component, String layers) {
        String prefix = "dev.ordo." + component + ".";
        List<String> lowerPackages = new ArrayList<>();
        for (String layer : layers.split(" ", -1)) {
            List<String> packages = Stream.of(layer.split("\\+", -1))
                    .map(name -> prefix + name + "..")
                    .toList();
            for (String name : packages) {
                classes()
                        .that()
                        .resideInAPackage(name)
                        .should()
                        .onlyDependOnClassesThat(resideInAnyPackage(lowerPackages.toArray(String[]::new))
                                .or(resideInAnyPackage(name))
                                .or(resideOutsideOfPackage(prefix + ".")))
                        .check(CLASSES);
            }
            lowerPackages.addAll(packages);
        }
    }

    /** The stages of a statement know only the earlier ones. */
    @ParameterizedTest
    @CsvSource({
        "bound, catalog function analyzer rewrite planner executor",
        "analyzer, rewrite planner executor",
        "rewrite, analyzer planner executor",
        "catalog, analyzer deparse legacy ddl",
        "deparse, analyzer planner executor",
        "ddl, legacy",
        "system, legacy",
        "planner, parser",
        "planner.optimizer, analyzer rewrite",
        "executor, analyzer rewrite planner",
        "executor.snapshot, executor.sort executor.expression executor.table executor.operator executor.plan",
        "executor.sort, executor.expression executor.table executor.operator executor.plan",
        "executor.expression, executor.table executor.operator executor.plan",
        "executor.table, executor.operator executor.plan",
        "executor.operator, executor.plan"
    })
    void sqlStageIsIndependentOfOtherStages(String stage, String otherStages) {
        noClasses()
                .that()
                .resideInAPackage("dev.ordo.sql." + stage + "..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(Stream.of(otherStages.split(" ", -1))
                        .map(name -> "dev.ordo.sql." + name + "..")
                        .toArray(String[]::new))
                .check(CLASSES);
    }

    @Test
    void compilersSeeNoSyntaxOfExpressions() {
        noClasses()
                .that()
                .resideInAPackage("dev.ordo.sql.planner..")
                .and()
                .doNotHaveSimpleName("StatementPlanner")
                .should()
                .dependOnClassesThat()
                .areAssignableTo("dev.ordo.sql.ast.Expression")
                .check(CLASSES);
    }

    @Test
    void transactionLayerHasNoLargeCycleOfClasses() {
        MutableGraph<String> graph =
                GraphBuilder.directed().allowsSelfLoops(true).build();
        CLASSES.that(resideInAnyPackage(
                        "dev.ordo.memory..", "dev.ordo.transaction..", "dev.ordo.engine..", "dev.ordo.session.."))
                .forEach(origin -> origin.getDirectDependenciesFromSelf()
                        .forEach(dependency ->
                                graph.putEdge(getTopLevelName(origin), getTopLevelName(dependency.getTargetClass()))));

        for (String name : graph.nodes()) {
            assertThat(Sets.intersection(
                            Graphs.reachableNodes(graph, name), Graphs.reachableNodes(Graphs.transpose(graph), name)))
                    .hasSizeLessThanOrEqualTo(MAX_CYCLE_CLASS_COUNT);
        }
    }

    private static String getTopLevelName(JavaClass type) {
        return type.getName().replaceFirst("\\$.*", "");
    }

    @Test
    void sqlHasNoVersionGate() {
        noMembers()
                .that()
                .areDeclaredInClassesThat()
                .resideInAPackage("dev.ordo.sql..")
                .should()
                .haveNameMatching("(?i).*(cluster_?version|oldBehavior).*")
                .check(CLASSES);
    }

    @Test
    void packagesHaveNoCycles() {
        slices().matching("dev.ordo.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void deterministicComponentsHaveNoThreadsClocksOrIo() {
        noClasses()
                .that()
                .resideInAnyPackage("dev.ordo.broadcast..", "dev.ordo.statemachine..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("java.net..", "java.nio.file..", "java.nio.channels..")
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(Thread.class, ThreadLocalRandom.class)
                .orShould()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .check(CLASSES);
    }

    @Test
    void theReleaseArchiveNeedsNoFaultLaboratory() {
        noClasses()
                .that()
                .resideOutsideOfPackage("dev.ordo.cli.faults..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("dev.ordo.cli.faults..")
                .check(CLASSES);
    }
}
