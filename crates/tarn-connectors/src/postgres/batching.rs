//! Whether a table can tell a statement of many records from those records one by one, and whether it keeps its rows.

use crate::{Error, Result};
use tokio_postgres::Row;

/// No index entry that is made of a shorter record can be too large.
const SHORT_RECORD_BYTES: usize = 640;

/// Which records may share a statement.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Batching {
    All,
    /// An upsert that a later one replaces is checked, but enters no index, which might have refused it for its size.
    Short,
    None,
}

impl Batching {
    /// The query for [`read`](Self::read). It looks at the table, its partitions, and the tables behind a view.
    pub fn query(table: &str, is_upsert: bool) -> String {
        let table = format!("E'{}'::regclass::oid", table.replace('\\', r"\\").replace('\'', "''"));
        format!(
            "WITH RECURSIVE members (id) AS (
                SELECT {table} UNION SELECT next FROM members JOIN pg_class ON oid = id, LATERAL (
                    SELECT inhrelid FROM pg_inherits WHERE inhparent = id AND relkind = 'p'
                    UNION ALL SELECT refobjid FROM pg_rewrite JOIN pg_depend ON objid = pg_rewrite.oid
                    WHERE ev_class = id AND relkind = 'v' AND NOT relhastriggers
                        AND classid = 'pg_rewrite'::regclass AND refclassid = 'pg_class'::regclass
                ) AS found (next)
            ), tree (ids) AS (SELECT array_agg(id) FROM members)
            SELECT (
                SELECT min(oid::regclass::text) FROM pg_class
                WHERE oid = ANY(ids) AND (relkind = 'r' AND relpersistence <> 'p' OR relkind = 'f')
            ) AS unsafe, EXISTS (
                SELECT FROM pg_class WHERE oid = ANY(ids) AND (relhasrules OR relrowsecurity)
            ) OR EXISTS (
                SELECT FROM pg_trigger WHERE tgrelid = ANY(ids) AND (NOT tgisinternal OR tgconstrrelid = ANY(ids)
                    OR {is_upsert} AND tgfoid = '\"RI_FKey_check_upd\"'::regproc)
            ) OR EXISTS (
                SELECT FROM pg_index WHERE {is_upsert} AND indrelid = ANY(ids) AND NOT indisprimary
                    AND (indisunique OR indisexclusion OR indexprs IS NOT NULL OR indpred IS NOT NULL)
            ) OR EXISTS (
                SELECT FROM pg_depend part JOIN pg_depend call USING (classid, objid)
                    JOIN pg_proc ON pg_proc.oid = call.refobjid AND call.refclassid = 'pg_proc'::regclass
                WHERE part.refclassid = 'pg_class'::regclass AND part.refobjid = ANY(ids) AND part.deptype = 'a'
                    AND classid IN ('pg_constraint'::regclass, 'pg_attrdef'::regclass)
                    AND provolatile <> 'i' AND probin IS NULL
            ) AS sees_order, EXISTS (
                SELECT FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY(indkey)
                WHERE {is_upsert} AND indrelid = ANY(ids) AND NOT indisprimary AND attlen < 0
            ) AS limits_size
            FROM tree"
        )
    }

    /// Refuses a table whose rows would not share the fate of `tarn_sinks`.
    pub fn read(row: &Row) -> Result<Batching> {
        if let Some(table) = row.try_get::<_, Option<&str>>("unsafe")? {
            return Err(Error::fatal(format!(
                "table {table} is unlogged or foreign, so a crash could lose or repeat its rows unnoticed; run \
                 ALTER TABLE {table} SET LOGGED or write to an ordinary table, and start again"
            )));
        }
        Ok(match (row.try_get("sees_order")?, row.try_get("limits_size")?) {
            (true, _) => Batching::None,
            (false, true) => Batching::Short,
            (false, false) => Batching::All,
        })
    }

    pub fn allows(self, record: &str) -> bool {
        self == Batching::All || self == Batching::Short && record.len() <= SHORT_RECORD_BYTES
    }
}
