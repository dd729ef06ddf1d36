package org.geoquilt.data.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import com.google.common.primitives.Primitives;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.zip.CRC32C;

/**
 * Derives the codec of a class from its declaration, and a fingerprint of all that the bytes depend
 * on. Enum constants are written by name, so adding one changes no fingerprint.
 */
final class RecordShape {
  /** Raise it when the form of a leaf changes, which no declaration would show. */
  private static final int FORMAT_VERSION = 1;

  private final Map<Class<?>, FieldCodec> known = new HashMap<>();
  private final StringBuilder description = new StringBuilder("version " + FORMAT_VERSION);
  private final FieldCodec root;

  RecordShape(Class<?> type) {
    root = ofClass(type);
  }

  FieldCodec codec() {
    return root;
  }

  int fingerprint() {
    CRC32C checksum = new CRC32C();
    checksum.update(description.toString().getBytes(UTF_8));
    return (int) checksum.getValue();
  }

  private FieldCodec ofDeclared(java.lang.reflect.Type type) {
    return switch (type) {
      case Class<?> plain when plain.isPrimitive() -> ofClass(Primitives.wrap(plain));
      case Class<?> plain -> ofClass(plain).orNull();
      case ParameterizedType generic -> ofGeneric(generic).orNull();
      default -> throw unsupported(type);
    };
  }

  private FieldCodec ofClass(Class<?> type) {
    description.append(' ').append(type.getSimpleName());
    FieldCodec codec = FieldCodec.LEAVES.getOrDefault(type, known.get(type));
    if (codec != null) {
      return codec;
    }
    // A type may contain itself, so its users get a codec that is completed afterwards.
    AtomicReference<FieldCodec> derived = new AtomicReference<>();
    known.put(
        type,
        new FieldCodec(
            (value, sink) -> derived.get().write(value, sink), in -> derived.get().read(in)));
    derived.set(derive(type));
    description.append(';');
    known.put(type, derived.get());
    return derived.get();
  }

  private FieldCodec derive(Class<?> type) {
    if (type.isEnum()) {
      return ofEnum(type);
    } else if (type.isRecord()) {
      return ofRecord(type);
    } else if (type.isSealed()) {
      return ofSealed(type);
    } else if (type.isArray() && !type.componentType().isPrimitive()) {
      return ofArray(type.componentType());
    }
    throw unsupported(type);
  }

  private static FieldCodec ofEnum(Class<?> type) {
    Map<String, Object> constants = new HashMap<>();
    for (Object constant : type.getEnumConstants()) {
      constants.put(((Enum<?>) constant).name(), constant);
    }
    return FieldCodec.LEAVES
        .get(String.class)
        .via(
            constant -> ((Enum<?>) constant).name(),
            name -> Optional.ofNullable(constants.get((String) name)).orElseThrow());
  }

  private FieldCodec ofSealed(Class<?> type) {
    List<Class<?>> kinds =
        Arrays.stream(type.getPermittedSubclasses())
            .sorted(Comparator.comparing(Class::getName))
            .toList();
    List<FieldCodec> codecs = kinds.stream().map(this::ofClass).toList();
    return new FieldCodec(
        (value, sink) -> {
          int kind = 0;
          while (!kinds.get(kind).isInstance(value)) {
            kind++;
          }
          sink.writeUnsigned(kind);
          codecs.get(kind).write(value, sink);
        },
        source -> codecs.get(source.readIndex()).read(source));
  }

  private FieldCodec ofRecord(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    FieldCodec[] codecs = new FieldCodec[components.length];
    for (int i = 0; i < codecs.length; i++) {
      description.append(' ').append(components[i].getName()).append(':');
      description.append(components[i].getType().isPrimitive() ? "" : "?");
      codecs[i] = ofDeclared(components[i].getGenericType());
    }
    MethodHandle[] getters = new MethodHandle[components.length];
    MethodHandle constructor = findHandles(type, getters);
    return new FieldCodec(
        (value, sink) -> {
          for (int i = 0; i < codecs.length; i++) {
            codecs[i].write(invoke(getters[i], value), sink);
          }
        },
        source -> {
          Object[] arguments = new Object[codecs.length];
          Arrays.setAll(arguments, i -> codecs[i].read(source));
          return invoke(constructor, arguments);
        });
  }

  /** Fills in the getters and returns the constructor, all as functions of one object. */
  private static MethodHandle findHandles(Class<?> type, MethodHandle[] getters) {
    MethodType unary = MethodType.genericMethodType(1);
    RecordComponent[] components = type.getRecordComponents();
    Class<?>[] parameters = new Class<?>[components.length];
    try {
      MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
      for (int i = 0; i < components.length; i++) {
        parameters[i] = components[i].getType();
        getters[i] = lookup.findGetter(type, components[i].getName(), parameters[i]).asType(unary);
      }
      return lookup
          .findConstructor(type, MethodType.methodType(void.class, parameters))
          .asSpreader(Object[].class, parameters.length)
          .asType(unary);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot reach the components of " + type, e);
    }
  }

  private static Object invoke(MethodHandle function, Object argument) {
    try {
      return (Object) function.invokeExact(argument);
    } catch (Throwable e) {
      Throwables.throwIfUnchecked(e);
      throw new IllegalStateException(e);
    }
  }

  private FieldCodec ofArray(Class<?> element) {
    return sequence(ofDeclared(element))
        .via(
            array -> Arrays.asList((Object[]) array),
            list -> ((List<?>) list).toArray((Object[]) Array.newInstance(element, 0)));
  }

  private FieldCodec ofGeneric(ParameterizedType type) {
    Class<?> container = (Class<?>) type.getRawType();
    description.append(' ').append(container.getSimpleName());
    FieldCodec first = ofDeclared(type.getActualTypeArguments()[0]);
    if (container == List.class) {
      return sequence(first);
    } else if (container == Set.class) {
      return sequence(first)
          .via(
              set -> set, list -> Collections.unmodifiableSet(new LinkedHashSet<>((List<?>) list)));
    } else if (container == Optional.class) {
      return first.via(optional -> ((Optional<?>) optional).orElse(null), Optional::ofNullable);
    } else if (container == Map.class) {
      return map(first, ofDeclared(type.getActualTypeArguments()[1]));
    }
    throw unsupported(type);
  }

  private static FieldCodec sequence(FieldCodec element) {
    return new FieldCodec(
        (value, sink) -> {
          Collection<?> elements = (Collection<?>) value;
          sink.writeUnsigned(elements.size());
          elements.forEach(each -> element.write(each, sink));
        },
        source -> {
          Object[] elements = new Object[source.readCount()];
          Arrays.setAll(elements, _ -> element.read(source));
          return Collections.unmodifiableList(Arrays.asList(elements));
        });
  }

  private static FieldCodec map(FieldCodec keys, FieldCodec values) {
    return new FieldCodec(
        (value, sink) -> {
          Map<?, ?> entries = (Map<?, ?>) value;
          sink.writeUnsigned(entries.size());
          for (Map.Entry<?, ?> entry : entries.entrySet()) {
            keys.write(entry.getKey(), sink);
            values.write(entry.getValue(), sink);
          }
        },
        source -> {
          Map<Object, Object> entries = new LinkedHashMap<>();
          for (int left = source.readCount(); left > 0; left--) {
            entries.put(keys.read(source), values.read(source));
          }
          return Collections.unmodifiableMap(entries);
        });
  }

  private static IllegalArgumentException unsupported(java.lang.reflect.Type type) {
    return new IllegalArgumentException(type.getTypeName() + " has no binary form");
  }
}
