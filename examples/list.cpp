// A List: insertion in the middle, and iterators that stay valid.
// Prints: Harbour > Market > Airport North > 3 stops
#include <farheap/farheap.hpp>
#include <iostream>
#include <string>

int main() {
  auto heap = farheap::Heap::open("route");
  auto stops = heap.root<farheap::List<std::string>>("stops");
  stops.clear();

  stops.push_back("Harbour");
  const auto airport = stops.push_back("Airport");
  stops.insert(airport, "Market");
  stops.insert(airport, "Depot");
  stops.remove_if([](const std::string& stop) { return stop == "Depot"; });
  stops[airport] = "Airport North";

  for (const std::string& stop : stops) std::cout << stop << " > ";
  std::cout << stops.size() << " stops\n";
  heap.close();
}
