package dev.ordo.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MeasurementTest {
    @Test
    void countsFailedRequestsAsInfiniteLatencyAfterMerging() throws Exception {
        var answered = new Statistics();
        for (int index = 0; index < 98; index++) {
            answered.recordLatency(100_000_000);
        }
        var failed = new Statistics();
        failed.recordFailure();
        failed.recordFailure();

        answered.add(Statistics.decode(failed.encode()));

        assertThat(answered.getLatencyMillis(50)).isCloseTo(100, withinPercentage(0.2));
        assertThat(answered.getLatencyMillis(99)).isInfinite();
        assertThat(answered.getCount(Statistics.Counter.FAILURE)).isEqualTo(2);
    }

    @Test
    void secondWithoutAnswersHasNoLatency() {
        assertThat(Report.formatSecond(3, new Statistics(), new Statistics()))
                .containsPattern("p99 +nan ms +reads +0 +p99 +nan ms")
                .doesNotContain("0.00");
    }

    @Test
    void errorsThatDifferInTheirRequestIdShareALine() {
        assertThat(Run.generalizeMessage("site 3 is silent\nDetail: request_id=019f3a-7c2e\nHint: resolve it"))
                .isEqualTo("site N is silent Detail: request_id=N Hint: resolve it");
    }

    @Test
    void schedulesTheRampTheRateAndTheBurst() {
        var burst = new RunSettings.Burst(1, 1, 3);
        var settings = new RunSettings(List.of(), 1, 1, Workload.PEAK, 0, 0, burst, 2, 3, 0, 0, 300, 1, false, false);
        var schedule = new ArrivalSchedule(100_000, burst, settings);
        long[] countBySecond = new long[5];
        for (long nanos = schedule.takeNextArrival();
                nanos != ArrivalSchedule.END;
                nanos = schedule.takeNextArrival()) {
            countBySecond[(int) (nanos / 1_000_000_000)]++;
        }
        long[] expectedCounts = {50_000, 100_000, 100_000, 300_000, 100_000};
        for (int second = 0; second < expectedCounts.length; second++) {
            assertThat(countBySecond[second]).isCloseTo(expectedCounts[second], withinPercentage(4));
        }
    }

    @Test
    void permutesTheSeatsOfTheTripsThatAreNotDeparting() {
        var keys = new KeyChooser(DataSet.ofScale(0.012, 0), Workload.PEAK, 300);
        assertThat(LongStream.range(0, 20 * 500).mapToObj(keys::getSeatToSell).distinct())
                .hasSize(20 * 500)
                .allMatch(seat ->
                        seat.tripId() > 100 && seat.tripId() <= 120 && seat.seatNo() >= 1 && seat.seatNo() <= 500);
    }

    @Test
    void drawsHotRowsByZipfsLaw() {
        var keys = new KeyChooser(DataSet.ofScale(1, 0), Workload.PEAK, 300);
        int[] counts = new int[301];
        for (int index = 0; index < 1_000_000; index++) {
            counts[keys.drawInventoryId()]++;
        }
        assertThat((double) counts[1] / counts[10]).isCloseTo(Math.pow(10, 0.99), withinPercentage(8));
        assertThat(counts[300]).isPositive();
    }
}
