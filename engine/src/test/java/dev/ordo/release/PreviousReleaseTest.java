package dev.ordo.release;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import java.io.File;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PreviousReleaseTest {
    @Test
    void buildWithoutTheBundleSaysWhatToSupply() throws Exception {
        List<URL> classPath = new ArrayList<>();
        for (String entry : Splitter.on(File.pathSeparator).split(System.getProperty("java.class.path"))) {
            classPath.add(Path.of(entry).toUri().toURL());
        }
        try (URLClassLoader loader =
                new URLClassLoader(classPath.toArray(URL[]::new), ClassLoader.getPlatformClassLoader()) {
                    @Override
                    public URL findResource(String name) {
                        return name.startsWith("previous-release/") ? null : super.findResource(name);
                    }
                }) {
            assertThatThrownBy(() -> loader.loadClass(PreviousRelease.class.getName())
                            .getMethod("createEngine", boolean.class)
                            .invoke(null, true))
                    .cause()
                    .hasMessageContainingAll("0.3.0", "git clone", "ORDO_PREVIOUS_RELEASE_LIB");
        }
    }
}
