package dev.ordo.sql.catalog;

import java.util.List;

/** One privilege that a role, or {@link Role#PUBLIC_OID}, has on an object. */
public record Grant(int granteeOid, Privilege privilege) {
    /** Returns grants without those to granteeOid. */
    public static List<Grant> removeGrantee(List<Grant> grants, int granteeOid) {
        return grants.stream().filter(grant -> grant.granteeOid != granteeOid).toList();
    }
}
