// A DataFrame: CSV in, a filter, a computed column, a group-by, a join, and CSV out.
// Prints: Queens,2,0.25
#include <farheap/farheap.hpp>
#include <iostream>
#include <sstream>

int main() {
  using farheap::col;
  auto heap = farheap::Heap::open("taxi");

  // A root would outlive the program. read_csv also takes a path, and a file of any size.
  auto trips = heap.temporary<farheap::DataFrame>();
  std::istringstream csv(
      "pickup,zone,fare,tip\n"
      "2019-01-15 08:36:12,1,6.5,1.3\n"
      "2019-01-15 09:02:40,2,40,8\n"
      "2019-01-15 17:20:32,2,10,3\n"
      "2019-01-16 02:11:05,1,12,\n");
  farheap::read_csv(trips, csv);

  auto zones = heap.temporary<farheap::DataFrame>(farheap::Schema{
      {"zone", farheap::ColumnType::kInt64}, {"borough", farheap::ColumnType::kString}});
  zones.append_row({1, "Manhattan"});
  zones.append_row({2, "Queens"});

  // A filter or a computed column does no work until a call such as group_by needs the rows.
  const farheap::FrameView daytime =
      trips.filter(col("pickup").hour() >= 7).with_column("share", col("tip") / col("fare"));
  const farheap::DataFrame by_zone = daytime.group_by(
      {"zone"}, {{"trips", farheap::count_rows()}, {"tip share", col("share").mean()}});

  farheap::write_csv(by_zone.join(zones, {"zone"})
                         .sort({farheap::descending("tip share")})
                         .select({"borough", "trips", "tip share"}),
                     std::cout);
}
