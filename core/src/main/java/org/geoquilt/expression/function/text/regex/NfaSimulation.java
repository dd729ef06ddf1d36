package org.geoquilt.expression.function.text.regex;

import org.geoquilt.expression.function.text.regex.Nfa.Arc;
import org.geoquilt.expression.function.text.regex.Nfa.Subgraph;
import org.geoquilt.expression.function.text.regex.RegexNode.Anchor;
import org.geoquilt.expression.function.text.regex.RegexNode.OneOf;

/**
 * Thompson's simulation: all paths through a part of an automaton advance together, one character
 * at a time, forwards or backwards. Each thread knows its origin, the position where it was
 * started. Threads are kept in order of priority, and of two that reach one state only the first
 * goes on, so a step costs no more than the size of the automaton.
 */
final class NfaSimulation {
  static final int NONE = -1;

  /** A sparse set of states, each with an origin, in the order in which they were added. */
  private static final class Threads {
    final int[] states;
    final int[] origins;
    final int[] slots;
    int size;

    Threads(int capacity) {
      states = new int[capacity];
      origins = new int[capacity];
      slots = new int[capacity];
    }

    boolean has(int state) {
      return slots[state] < size && states[slots[state]] == state;
    }

    void add(int state, int origin) {
      if (!has(state)) {
        slots[state] = size;
        states[size] = state;
        origins[size++] = origin;
      }
    }
  }

  private final Nfa nfa;
  private final Alphabet alphabet;
  private Threads current;
  private Threads previous;
  private Arc[] arcs;
  private boolean forward;
  private int start;
  private int goal;
  private String text;
  private int position;
  private long work;

  NfaSimulation(Nfa nfa, Alphabet alphabet) {
    this.alphabet = alphabet;
    this.nfa = nfa;
    this.current = new Threads(nfa.states());
    this.previous = new Threads(nfa.states());
  }

  void read(String text) {
    this.text = text;
  }

  /** Begins anew at a position, with no thread. */
  void reset(Subgraph graph, boolean forward, int position) {
    this.arcs = nfa.arcs(forward);
    this.forward = forward;
    this.start = forward ? graph.entry() : graph.exit();
    this.goal = forward ? graph.exit() : graph.entry();
    this.position = position;
    current.size = 0;
  }

  int position() {
    return position;
  }

  boolean isAlive() {
    return current.size > 0;
  }

  /** The origin of the thread that has come through to the other end here, or {@link #NONE}. */
  int arrival() {
    return current.has(goal) ? current.origins[current.slots[goal]] : NONE;
  }

  /** Starts a thread here, with the lowest priority. */
  void spawn() {
    enter(start, position);
  }

  /** Starts a thread here, with the highest priority. */
  void spawnFirst() {
    swap();
    spawn();
    for (int i = 0; i < previous.size; i++) {
      current.add(previous.states[i], previous.origins[i]);
    }
  }

  /** Ends the threads that began after a position. They must be those of the lowest priority. */
  void dropAfter(int origin) {
    while (current.size > 0 && current.origins[current.size - 1] > origin) {
      current.size--;
    }
  }

  /** Moves over one character. */
  void step() {
    int character = forward ? text.codePointAt(position) : text.codePointBefore(position);
    position += forward ? Character.charCount(character) : -Character.charCount(character);
    swap();
    for (int i = 0; i < previous.size; i++) {
      for (Arc arc = arcsOf(previous.states[i]); arc != null; arc = arc.next()) {
        if (arc.label() instanceof OneOf characters && characters.has(character)) {
          enter(arc.target(), previous.origins[i]);
        }
      }
    }
    work += previous.size;
  }

  long work() {
    return work;
  }

  /** Adds a state, and all that can be reached from it without consuming anything. */
  private void enter(int state, int origin) {
    int first = current.size;
    current.add(state, origin);
    for (int i = first; i < current.size; i++) {
      for (Arc arc = arcsOf(current.states[i]); arc != null; arc = arc.next()) {
        if (arc.label() instanceof Anchor anchor && anchor.holds(text, position, alphabet)) {
          current.add(arc.target(), origin);
        }
      }
    }
  }

  private Arc arcsOf(int state) {
    return state == goal ? null : arcs[state];
  }

  private void swap() {
    Threads spare = previous;
    previous = current;
    current = spare;
    current.size = 0;
  }
}
