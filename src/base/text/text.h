// Text from users' files.
#pragma once

#include <string>
#include <string_view>

namespace lomond {

// Returns a file's content as UTF-8 with LF line endings and no byte order mark. Accepts UTF-8, and UTF-16 with a
// byte order mark. Throws InputError for binary content.
std::string decode_text_file(std::string_view content);

std::string_view trim_whitespace(std::string_view text);
// Both convert ASCII letters only.
std::string to_lowercase(std::string_view text);
std::string to_uppercase(std::string_view text);
// Returns `text` in single quotes for a message, truncated and with control characters escaped.
std::string quote_text(std::string_view text);

}  // namespace lomond
