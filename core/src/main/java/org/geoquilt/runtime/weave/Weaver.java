package org.geoquilt.runtime.weave;

import java.io.IOException;
import java.net.JarURLConnection;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.stream.Stream;

/**
 * Weaves packages, with their subpackages, in a module's directory of classes. A package of a
 * library is copied there from its jar, and the woven copy is the only one that is shipped.
 */
public final class Weaver {
  private static final String CLASS = ".class";

  private final ClassLoader loader = Weaver.class.getClassLoader();
  private final ClassWeaver weaver = new ClassWeaver(loader);
  private final Path classes;

  private Weaver(Path classes) {
    this.classes = classes;
  }

  /** The directory, and then the packages. */
  public static void main(String[] arguments) throws IOException {
    Weaver weaver = new Weaver(Path.of(arguments[0]));
    for (String name : Arrays.asList(arguments).subList(1, arguments.length)) {
      String folder = name.replace('.', '/') + "/";
      if (name.startsWith("org.geoquilt.")) {
        weaver.weaveOwn(folder);
      } else {
        weaver.weaveLibrary(folder);
      }
    }
  }

  private void weaveOwn(String folder) throws IOException {
    List<Path> files;
    try (Stream<Path> all = Files.walk(classes.resolve(folder))) {
      files = all.filter(file -> file.toString().endsWith(CLASS)).toList();
    }
    for (Path file : files) {
      update(file, weaver.weave(Files.readAllBytes(file), false));
    }
  }

  private void weaveLibrary(String folder) throws IOException {
    try (JarFile jar = jarWith(folder)) {
      for (JarEntry entry : Collections.list(jar.entries())) {
        if (entry.getName().startsWith(folder) && !entry.isDirectory()) {
          byte[] bytes = jar.getInputStream(entry).readAllBytes();
          update(
              classes.resolve(entry.getName()),
              entry.getName().endsWith(CLASS) ? weaver.weave(bytes, true) : bytes);
        }
      }
    }
  }

  private JarFile jarWith(String folder) throws IOException {
    for (URL place : Collections.list(loader.getResources(folder))) {
      if (place.openConnection() instanceof JarURLConnection inJar) {
        inJar.setUseCaches(false);
        return inJar.getJarFile();
      }
    }
    throw new IOException("no jar on the class path has " + folder);
  }

  /** A file that is only touched would make Maven compile all later modules again. */
  private static void update(Path file, byte[] bytes) throws IOException {
    if (!Files.exists(file) || !Arrays.equals(Files.readAllBytes(file), bytes)) {
      Files.createDirectories(file.getParent());
      Files.write(file, bytes);
    }
  }
}
