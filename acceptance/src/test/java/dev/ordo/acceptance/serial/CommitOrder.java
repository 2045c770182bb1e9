package dev.ordo.acceptance.serial;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ordo.acceptance.TestCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.postgresql.PGConnection;

/** Two ways to learn the order in which a schema's markers were committed. Each hides paths that the other tests. */
enum CommitOrder {
    /** A trigger numbers the markers from one row. So nearly every commit is replayed, and few others commit. */
    COUNTER {
        @Override
        void startRecording(SqlSession session, String schemaName) throws IOException {
            session.executeSql("""
                    CREATE TABLE marker_count (id int PRIMARY KEY, value int);
                    INSERT INTO marker_count VALUES (1, 0);
                    CREATE FUNCTION number_marker() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                        UPDATE marker_count SET value = value + 1 WHERE id = 1 RETURNING value INTO new.ordinal; RETURN new; END $$;
                    CREATE TRIGGER number_marker BEFORE INSERT ON markers FOR EACH ROW EXECUTE FUNCTION number_marker()""");
        }

        @Override
        List<Integer> readMarkers(TestCluster sites, SqlSession session, String schemaName) throws IOException {
            return session.queryRows("SELECT id FROM markers ORDER BY ordinal").stream()
                    .map(Integer::valueOf)
                    .toList();
        }
    },

    /** The change stream has the markers in order. They cause no conflict, but all commits are captured. */
    CHANGE_STREAM {
        // In an Insert message: the type, the table's id, 'N', the column count and 't'.
        private static final int FIRST_COLUMN_OFFSET = 9;

        private static final int END_MARKER = -1;

        @Override
        void startRecording(SqlSession session, String schemaName) throws IOException {
            session.executeSql("CREATE PUBLICATION %s FOR TABLE markers".formatted(schemaName));
            session.executeSql("SELECT pg_create_logical_replication_slot('%s', 'pgoutput')".formatted(schemaName));
        }

        @Override
        List<Integer> readMarkers(TestCluster sites, SqlSession session, String schemaName)
                throws IOException, SQLException {
            session.executeSql("INSERT INTO markers VALUES (%d) ON CONFLICT DO NOTHING".formatted(END_MARKER));
            var markers = new ArrayList<Integer>();
            try (var connection = sites.getCluster().getEndpoint(List.of(1)).connectForReplication("test", 60);
                    var stream = connection
                            .unwrap(PGConnection.class)
                            .getReplicationAPI()
                            .replicationStream()
                            .logical()
                            .withSlotName(schemaName)
                            .withSlotOption("proto_version", 1)
                            .withSlotOption("publication_names", schemaName)
                            .start()) {
                while (markers.isEmpty() || markers.getLast() != END_MARKER) {
                    ByteBuffer message = stream.read().slice();
                    if (message.get(0) == 'I') {
                        ByteBuffer id =
                                message.slice(FIRST_COLUMN_OFFSET + Integer.BYTES, message.getInt(FIRST_COLUMN_OFFSET));
                        markers.add(Integer.valueOf(UTF_8.decode(id).toString()));
                    }
                }
            }
            session.executeSql("SELECT pg_drop_replication_slot('%s')".formatted(schemaName));
            return markers.subList(0, markers.size() - 1);
        }
    };

    abstract void startRecording(SqlSession session, String schemaName) throws IOException;

    abstract List<Integer> readMarkers(TestCluster sites, SqlSession session, String schemaName)
            throws IOException, SQLException;
}
