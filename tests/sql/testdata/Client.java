import java.sql.*;

/** Prints what JDBC gets from a gateway, given its address. */
public class Client {
    public static void main(String[] args) throws SQLException {
        try (Connection db = DriverManager.getConnection("jdbc:postgresql://" + args[0] + "/meterline?user=any")) {
            PreparedStatement old = db.prepareStatement("select meter, time, value, value::numeric / 3 from readings where meter = ? and time < ? and value > ?");
            for (int i = 0; i < 8; i++) { // from the sixth, results are binary
                old.setString(1, "100");
                old.setTimestamp(2, new Timestamp(0));
                old.setDouble(3, 1);
                for (ResultSet r = old.executeQuery(); r.next(); ) {
                    System.out.println(r.getString("meter") + " " + r.getTimestamp(2).getTime() + " " + r.getDouble(3) + " " + r.getBigDecimal(4));
                }
            }
            db.setAutoCommit(false);
            Statement all = db.createStatement();
            all.setFetchSize(100);
            int count = 0;
            for (ResultSet r = all.executeQuery("select value from readings"); r.next(); ) {
                count++;
            }
            db.commit();
            System.out.println(count);
            for (ResultSet r = db.getMetaData().getTables(null, null, "%", new String[] {"TABLE"}); r.next(); ) {
                System.out.println(r.getString("TABLE_NAME"));
            }
            for (ResultSet r = db.getMetaData().getColumns(null, null, "readings", "%"); r.next(); ) {
                System.out.println(r.getInt("ORDINAL_POSITION") + " " + r.getString("COLUMN_NAME") + " " + r.getString("TYPE_NAME"));
            }
        }
    }
}
