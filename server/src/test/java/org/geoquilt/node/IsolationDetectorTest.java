package org.geoquilt.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.node.IsolationDetector.OUTDONE_TICKS;
import static org.geoquilt.node.IsolationDetector.SHARED_SILENT_TICKS;
import static org.geoquilt.node.IsolationDetector.SILENT_TICKS;

import org.junit.jupiter.api.Test;

class IsolationDetectorTest {
  private static final String WITHOUT_WORKERS = "cut off from the workers";

  private enum Others {
    SILENT,
    UNFIT,
    FIT
  }

  private final IsolationDetector detector = new IsolationDetector();

  private void tickWithoutWorkers(int ticks, Others others) {
    for (int tick = 0; tick < ticks; tick++) {
      detector.tick();
      detector.catalogAnswered();
      if (others != Others.SILENT) {
        detector.mostGatewaysAnswered();
      }
      if (others == Others.FIT) {
        detector.anotherGatewayWasFit();
      }
    }
  }

  @Test
  void testOnlyUnbrokenSilenceEndsReadiness() {
    tickWithoutWorkers(SILENT_TICKS - 1, Others.SILENT);
    detector.workerAnswered();
    tickWithoutWorkers(SILENT_TICKS - 1, Others.SILENT);
    assertThat(detector.whyNotReady()).isEmpty();

    tickWithoutWorkers(1, Others.SILENT);
    assertThat(detector.whyNotReady()).contains(WITHOUT_WORKERS);
  }

  @Test
  void testSharedFaultEndsReadinessLater() {
    tickWithoutWorkers(SHARED_SILENT_TICKS - 1, Others.UNFIT);
    assertThat(detector.whyNotReady()).isEmpty();

    tickWithoutWorkers(1, Others.UNFIT);
    assertThat(detector.whyNotReady()).contains(WITHOUT_WORKERS);
  }

  @Test
  void testFaultIsNotSharedIfAnotherGatewayIsFit() {
    tickWithoutWorkers(SILENT_TICKS, Others.FIT);
    assertThat(detector.whyNotReady()).contains(WITHOUT_WORKERS);
  }

  @Test
  void testClientsStayUnlessAnotherGatewayIsFitThroughout() {
    tickWithoutWorkers(100, Others.SILENT);
    tickWithoutWorkers(OUTDONE_TICKS / 2, Others.FIT);
    tickWithoutWorkers(100, Others.UNFIT);
    tickWithoutWorkers(OUTDONE_TICKS, Others.FIT);
    assertThat(detector.whyClientsMustLeave()).isEmpty();

    tickWithoutWorkers(1, Others.FIT);
    assertThat(detector.whyClientsMustLeave()).contains(WITHOUT_WORKERS);
  }

  @Test
  void testDistrustsItsLinksForAWhileAfterACut() {
    tickWithoutWorkers(SILENT_TICKS - 1, Others.SILENT);
    assertThat(detector.wasLatelyCutOff()).isFalse();

    tickWithoutWorkers(100, Others.SILENT);
    for (int tick = 0; tick < IsolationDetector.RECOVERY_TICKS; tick++) {
      assertThat(detector.wasLatelyCutOff()).isTrue();
      detector.workerAnswered();
      detector.tick();
    }
    assertThat(detector.wasLatelyCutOff()).isFalse();
  }

  @Test
  void testEarlierFaultDoesNotCount() {
    tickWithoutWorkers(100, Others.FIT);
    detector.workerAnswered();
    assertThat(detector.whyClientsMustLeave()).isEmpty();

    tickWithoutWorkers(OUTDONE_TICKS, Others.FIT);
    assertThat(detector.whyClientsMustLeave()).isEmpty();
  }
}
