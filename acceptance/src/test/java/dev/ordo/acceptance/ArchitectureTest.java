package dev.ordo.acceptance;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Enforces the dependencies of docs/architecture.md, also between components that share a Maven module. */
class ArchitectureTest {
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
        "statemachine, sql storage broadcast",
        "coordinator, sql storage broadcast statemachine",
        "transaction, sql storage broadcast statemachine coordinator",
        "session, sql storage broadcast statemachine coordinator transaction",
        "replica, sql storage broadcast statemachine coordinator transaction transport server.config",
        "archive, sql storage broadcast statemachine transaction log recovery replica server.config",
        "pgwire, storage sql coordinator transaction session",
        "recovery, sql storage broadcast statemachine coordinator transaction session log transport server.config"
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
