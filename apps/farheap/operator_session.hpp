// What the operator's commands share: reaching the pool, and printing what it says.
#pragma once

#include <string>
#include <vector>

#include "commands.hpp"
#include "coordinator/operator/json_names.hpp"
#include "transport/pool_keys.hpp"

namespace farheap::cli {

using coordinator::get_name;
using coordinator::Json;
using coordinator::set_name;

/// With no secret or pool given, both are those of a `cluster up` in the current folder.
std::filesystem::path find_secret_file(const Access& access);
const transport::PoolKeys& load_keys(const Access& access);
transport::Credentials load_secret(const Access& access);
std::string find_pool(const Access& access);
/// For `longest_work`, see `OperatorClient::call`.
Json call(const Access& access, const std::string& command, const Json& arguments = Json::object(),
          Duration longest_work = {});
Json heap_by_name(const HeapName& name);

// A call is repeated until it has an answer, and a name may change hands meanwhile. So a command
// that changes something looks the name up once, and then goes by the ID.
/// What `heap.show` says, once the servers have vouched for it.
Json look_up_heap(const Access& access, const HeapName& name);
/// Throws `Unavailable` for a heap that is disputed or frozen.
void require_one_history(const Json& heap);
/// Throws `DataLost` for a sealed heap, whose values may be old.
void require_no_seal(const Json& heap);
/// The arguments that mean this heap and no other.
Json heap_by_id(const Json& id);

/// Prints the answer and returns true if JSON was asked for.
bool printed_as_json(const Access& access, const Json& answer);

/// A string as it is but for control characters, a number in digits, and null as "-".
std::string text_of(const Json& value);
std::string size_of(const Json& bytes);
std::string percent_of(double part, double whole);

/// Rows of cells, the first being the heading, with each column as wide as it needs.
using Table = std::vector<std::vector<std::string>>;
std::string format_table(const Table& table);

}  // namespace farheap::cli
