// The program has the same digest of the plugin's sources, and loads no plugin with another.
extern "C" [[gnu::visibility("default")]] const char* lomond_get_source_digest() { return LOMOND_EMBEDDED_DIGEST; }
