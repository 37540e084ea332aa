// An OrderedMap: bounds, and ranges in both directions.
// Prints: morning: coffee standup; latest two: tea lunch; at 1300: lunch
#include <farheap/farheap.hpp>
#include <iostream>
#include <string>

int main() {
  auto heap = farheap::Heap::open("diary");
  auto events = heap.root<farheap::OrderedMap<int, std::string>>("events");
  events.put(1230, "lunch");
  events.put(800, "coffee");
  events.put(1600, "tea");
  events.put(900, "standup");
  heap.atomically([&](farheap::Group& group) {  // No crash leaves it at both times, or at neither.
    group.erase(events, 900);
    group.put(events, 930, "standup");
  });

  std::cout << "morning:";
  for (const auto& [time, name] : events.range(600, 1200)) std::cout << " " << name;
  std::cout << "; latest two:";
  auto at = events.range().reversed().begin();
  for (int i = 0; i < 2; ++i, ++at) std::cout << " " << at->second;
  if (const auto latest = events.range().through(1300).back()) {
    std::cout << "; at 1300: " << latest->second << "\n";
  }
  heap.close();
}
