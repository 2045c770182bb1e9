package dev.ordo.sql.system;

import dev.ordo.sql.catalog.SystemRelation;
import java.util.List;

/** The catalogs of the kinds of object that users cannot create in Ordo. Clients query them, and find no rows. */
final class EmptyCatalogs {
    private static final String TYPE_COLUMNS = """
        data_type varchar, character_maximum_length int4, numeric_precision int4, numeric_scale int4,
        datetime_precision int4, udt_catalog name, udt_schema name, udt_name name""";

    private EmptyCatalogs() {}

    static List<SystemRelation> createAll() {
        return List.of(
                create(2602, "pg_amop", "oid oid, amopfamily oid"),
                create(2603, "pg_amproc", "oid oid, amprocfamily oid"),
                create(
                        2605,
                        "pg_cast",
                        "oid oid, castsource oid, casttarget oid, castfunc oid, castcontext char, castmethod char"),
                create(2607, "pg_conversion", "oid oid, conname name, connamespace oid, conowner oid"),
                create(
                        2328,
                        "pg_foreign_data_wrapper",
                        "oid oid, fdwname name, fdwowner oid, fdwhandler oid, fdwvalidator oid, fdwacl _aclitem, fdwoptions _text"),
                create(
                        3394,
                        "pg_init_privs",
                        "objoid oid, classoid oid, objsubid int4, privtype char, initprivs _aclitem"),
                create(2995, "pg_largeobject_metadata", "oid oid, lomowner oid, lomacl _aclitem"),
                create(
                        2617,
                        "pg_operator",
                        "oid oid, oprname name, oprnamespace oid, oprowner oid, oprkind char, oprleft oid, oprright oid, oprcode regproc"),
                create(2753, "pg_opfamily", "oid oid, opfmethod oid, opfname name, opfnamespace oid, opfowner oid"),
                create(12_009, "pg_seclabels", "objoid oid, classoid oid, objsubid int4, provider text, label text"),
                create(6100, "pg_subscription", """
                        oid oid, subdbid oid, subname name, subowner oid, subbinary bool, substream bool,
                        subtwophasestate char, subdisableonerr bool, subconninfo text, subslotname name,
                        subsynccommit text, subpublications _text"""),
                create(3576, "pg_transform", "oid oid, trftype oid, trflang oid, trffromsql regproc, trftosql regproc"),
                create(3602, "pg_ts_config", "oid oid, cfgname name, cfgnamespace oid, cfgowner oid, cfgparser oid"),
                create(
                        3600,
                        "pg_ts_dict",
                        "oid oid, dictname name, dictnamespace oid, dictowner oid, dicttemplate oid, dictinitoption text"),
                create(3601, "pg_ts_parser", """
                        oid oid, prsname name, prsnamespace oid, prsstart regproc, prstoken regproc, prsend regproc,
                        prsheadline regproc, prslextype regproc"""),
                create(
                        3764,
                        "pg_ts_template",
                        "oid oid, tmplname name, tmplnamespace oid, tmplinit regproc, tmpllexize regproc"),
                create(
                        2600,
                        "pg_aggregate",
                        "aggfnoid regproc, aggkind char, aggnumdirectargs int2, aggtransfn regproc"),
                create(
                        826,
                        "pg_default_acl",
                        "oid oid, defaclrole oid, defaclnamespace oid, defaclobjtype char, defaclacl _aclitem"),
                create(
                        3466,
                        "pg_event_trigger",
                        "oid oid, evtname name, evtevent name, evtowner oid, evtfoid oid, evtenabled char, evttags _text"),
                create(3079, "pg_extension", """
                        oid oid, extname name, extowner oid, extnamespace oid, extrelocatable bool, extversion text,
                        extconfig _oid, extcondition _text"""),
                create(
                        1417,
                        "pg_foreign_server",
                        "oid oid, srvname name, srvowner oid, srvfdw oid, srvtype text, srvversion text, srvacl _aclitem, srvoptions _text"),
                create(3118, "pg_foreign_table", "ftrelid oid, ftserver oid, ftoptions _text"),
                create(2616, "pg_opclass", """
                        oid oid, opcmethod oid, opcname name, opcnamespace oid, opcowner oid, opcfamily oid,
                        opcintype oid, opcdefault bool, opckeytype oid"""),
                create(6237, "pg_publication_namespace", "oid oid, pnpubid oid, pnnspid oid"),
                create(3592, "pg_shseclabel", "objoid oid, classoid oid, provider text, label text"),
                create(2396, "pg_shdescription", "objoid oid, classoid oid, description text"),
                create(3381, "pg_statistic_ext", """
                        oid oid, stxrelid oid, stxname name, stxnamespace oid, stxowner oid, stxstattarget int4,
                        stxkeys int2vector, stxkind _char, stxexprs pg_node_tree"""),
                createInInformationSchema(
                        13_031,
                        "domains",
                        "domain_catalog name, domain_schema name, domain_name name, domain_default varchar, "
                                + TYPE_COLUMNS),
                createInInformationSchema(
                        13_032,
                        "attributes",
                        "attribute_name name, ordinal_position int4, attribute_default varchar, is_nullable varchar, "
                                + "attribute_udt_schema name, attribute_udt_name name, " + TYPE_COLUMNS));
    }

    private static SystemRelation create(int oid, String name, String columns) {
        return RelationBuilder.inPgCatalog(oid, name, _ -> List.of())
                .addConstants(columns, null)
                .build();
    }

    private static SystemRelation createInInformationSchema(int oid, String name, String columns) {
        return RelationBuilder.inInformationSchema(oid, name, _ -> List.of())
                .addConstants(columns, null)
                .build();
    }
}
