package dev.ordo.bench;

import java.util.List;
import java.util.random.RandomGenerator;

/** Generates about 200 bytes of passenger and fare text, different for every booking. */
final class BookingDetails {
    private static final List<String> FARES = List.of("saver", "flexible", "business", "youth", "senior", "group");
    private static final List<String> DOMAINS = List.of("example.com", "example.org", "example.net");
    private static final String CONSONANTS = "bcdfghjklmnprstv";
    private static final String VOWELS = "aeiouaei";
    private static final String CODE_CHARACTERS = "ABCDEFGHJKLMNPQRSTUVWXYZ23456789";

    private BookingDetails() {}

    static String generate(RandomGenerator random) {
        var text = new StringBuilder(224);
        appendWord(text.append("passenger="), random, 3);
        appendWord(text.append(' '), random, 4);
        appendWord(text.append(";email="), random, 4);
        text.append('@').append(DOMAINS.get(random.nextInt(DOMAINS.size())));
        text.append(";phone=+").append(random.nextLong(10_000_000_000L, 100_000_000_000L));
        appendCode(text.append(";document="), random, 9);
        appendWord(text.append(";from="), random, 4);
        appendWord(text.append(";to="), random, 4);
        text.append(";fare=").append(FARES.get(random.nextInt(FARES.size())));
        appendCode(text.append(";ticket="), random, 12);
        appendCode(text.append(";payment="), random, 12);
        appendCode(text.append(";agency="), random, 11);
        appendCode(text.append(";coach="), random, 5);
        return text.toString();
    }

    private static void appendWord(StringBuilder text, RandomGenerator random, int syllableCount) {
        long bits = random.nextLong();
        for (int index = 0; index < syllableCount; index++, bits >>>= 7) {
            text.append(CONSONANTS.charAt((int) bits & 15)).append(VOWELS.charAt((int) (bits >>> 4) & 7));
        }
    }

    private static void appendCode(StringBuilder text, RandomGenerator random, int length) {
        long bits = random.nextLong();
        for (int index = 0; index < length; index++, bits >>>= 5) {
            text.append(CODE_CHARACTERS.charAt((int) bits & 31));
        }
    }
}
