# Contacts on slow links
